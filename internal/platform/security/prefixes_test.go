package security

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestParsePrefixes(t *testing.T) {
	actual, err := ParsePrefixes([]string{"north::", "grid/sub7", "grid/sub7/pmu/", "grid/sub70/"})
	require.NoError(t, err)
	require.Equal(t, Prefixes{"grid/sub7/", "grid/sub70/", "north::"}, actual)
	for _, invalid := range []string{"", " a/", "a/*", "a\n/", "\xff", strings.Repeat("a", maxPrefixBytes)} {
		_, err := ParsePrefixes([]string{"b/", invalid})
		require.Error(t, err, "%.10q", invalid)
	}
}

func TestCheckChange(t *testing.T) {
	prefixes, otherID := Prefixes{"a/", "k::"}, series.IDFromName("b/x")
	for _, stream := range []series.Stream{
		series.Named("a/x"), series.Named("k::x"), series.Named("a/x@" + series.IDFromName("a/x").String()),
		{ID: series.LiteralID("k::x"), Name: "k::x"}, {ID: series.LiteralID("a/x@" + otherID.String()), Name: "a/x@" + otherID.String()},
	} {
		require.NoError(t, prefixes.CheckChange(stream))
	}
	for _, stream := range []series.Stream{
		series.Named("a"), series.Named("k/x"), series.Named("j::a/x"), series.Named("a/x@" + otherID.String()),
		{ID: otherID, Name: "a/x"}, {ID: series.LiteralID("j::a/x"), Name: "j::a/x"},
	} {
		require.True(t, series.HasCode(prefixes.CheckChange(stream), series.CodeForbidden), stream.Name)
	}
}

func TestRepeatedSuffixSelectsNoOtherStream(t *testing.T) {
	prefixes := Prefixes{"a/", "k::"}
	for _, other := range []string{"b/x", "j::x", "b/x@0f8fad5b-d9cb-469f-a165-70867728950e"} {
		suffix := "@" + series.IDFromName(other).String()
		for _, baseName := range []string{"a/x", "k::x", "a/" + strings.Repeat("x", series.MaxNameBytes-len(suffix)-2)} {
			for _, suffixes := range []string{suffix + suffix, suffix + strings.ToUpper(suffix), suffix + suffix + suffix} {
				forged := series.Named(baseName + suffixes)
				require.True(t, forged.HasOwnID(), forged.Name)
				require.True(t, series.HasCode(prefixes.CheckChange(forged), series.CodeForbidden), forged.Name)
				storedName := forged.Name
				if len(forged.BaseName()) == series.MaxNameBytes {
					storedName = forged.BaseName()
				}
				require.False(t, prefixes.Contains(storedName), storedName)
				require.True(t, Prefixes{}.Contains(storedName))
			}
		}
		require.True(t, prefixes.Contains("a/x"+suffix))
	}
}

func TestGrantsKeepTheirOwnPrefixes(t *testing.T) {
	caller := Caller{Grants: []Grant{
		{[]Scope{ScopeRead}, Prefixes{"a/", "b/x/"}}, {[]Scope{ScopeWrite}, Prefixes{"a/x/", "b/", "c/"}}, {[]Scope{ScopeDelete}, Prefixes{"d/"}},
	}}
	actual, err := caller.FindReadablePrefixes(ScopeWrite)
	require.NoError(t, err)
	require.Equal(t, Prefixes{"a/x/", "b/x/"}, actual)
	_, err = caller.FindReadablePrefixes(ScopeDelete)
	require.ErrorContains(t, err, "no common prefix")
	require.ErrorContains(t, caller.RequireScope(ScopeRead), "limited to prefixes")

	caller.Grants = append(caller.Grants, Grant{Scopes: []Scope{ScopeRead}})
	require.NoError(t, caller.RequireScope(ScopeRead))
	actual, err = caller.FindReadablePrefixes(ScopeDelete)
	require.NoError(t, err)
	require.Equal(t, Prefixes{"d/"}, actual)
}

func TestReleasedServerFindsNoLimitedToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.json")
	addToken := func(name string, prefixes Prefixes, lifetime time.Duration) {
		token, _, err := NewToken(name, Grant{[]Scope{ScopeRead}, prefixes}, lifetime)
		require.NoError(t, err)
		require.NoError(t, AddToken(path, token))
	}
	addToken("prefix", Prefixes{"a/"}, 0)
	addToken("expiry", nil, time.Hour)
	addToken("full", nil, 0)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var released struct { // Release 0.4.0 decodes these fields.
		Version int
		Tokens  []struct{ Name string }
	}
	require.NoError(t, json.Unmarshal(content, &released))
	require.Equal(t, 1, released.Version)
	require.Equal(t, []struct{ Name string }{{"full"}}, released.Tokens)
	tokens, err := ListTokens(path)
	require.NoError(t, err)
	require.Len(t, tokens, 3)

	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), `"name": "full",`, `"name": "full", "prefixes": ["a/"],`, 1)), 0o600))
	_, err = ListTokens(path)
	require.ErrorContains(t, err, "expected it in limited_tokens")
}

func TestMalformedDelegationIsRefused(t *testing.T) {
	resolve := func(texts ...string) (Caller, error) {
		return Caller{Actor: "certificate:node"}.ResolveDelegation(http.Header{"Phasordb-On-Behalf-Of": texts})
	}
	actual, err := resolve("actor=a&prefix=a%2F")
	require.NoError(t, err)
	require.Equal(t, Prefixes{"a/"}, actual.Prefixes)
	for _, texts := range [][]string{
		{""}, {"prefix=a%2F"}, {"actor=a&prefix=a%2"}, {"actor=a&prefix=a;b"}, {"actor=a&prefix="}, {"actor=a&admin=no"}, {"actor=a", "actor=a&prefix=a%2F"},
	} {
		_, err := resolve(texts...)
		require.True(t, series.HasCode(err, series.CodeForbidden), "%q", texts)
	}
}

func TestHiddenStatusStreamIsNeverReplaced(t *testing.T) {
	prefixes := Prefixes{"grid/sub7/"}
	makeStream := func(tags map[string]string) series.Stream {
		return series.Stream{ID: series.IDFromName("grid/sub7/V"), Name: "grid/sub7/V", Tags: tags}
	}
	type tags = map[string]string
	for _, test := range []struct {
		stored, changes tags
		isPermitted     bool
	}{
		{nil, tags{"status_stream": "grid/sub7/other", "unit": "V"}, true}, {tags{"status_stream": "none"}, tags{"status_stream": ""}, true},
		{tags{"status_stream": "grid/sub8/status"}, tags{"unit": "V"}, true}, {tags{"status_stream": "grid/sub8/status"}, tags{"status_stream": ""}, false},
		// This unit makes grid/status the status stream.
		{tags{"unit": "/V"}, tags{"unit": "V"}, false}, {tags{"unit": "/V"}, tags{"status_column": "Status"}, false},
		{tags{"status_column": "Status"}, tags{"unit": "/V"}, false},
	} {
		err := prefixes.CheckTagUpdate(makeStream(test.stored), makeStream(series.ApplyTagChanges(test.stored, test.changes)))
		require.Equal(t, test.isPermitted, err == nil, "%v returned %v", test, err)
	}
	require.Error(t, prefixes.CheckWrite(makeStream(tags{"unit": "/V", "status_column": "Status"})))
}
