package signin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// groupsFile maps the claims of a provider to grants. docs/sign-in.md specifies it.
type groupsFile struct {
	UserClaim       string       `toml:"user_claim"`
	GroupsClaim     string       `toml:"groups_claim"`
	RequestedScopes []string     `toml:"requested_scopes"`
	Grants          []groupGrant `toml:"grant"`
}

type groupGrant struct {
	Group    string            `toml:"group"`
	Scopes   []security.Scope  `toml:"scopes"`
	Prefixes security.Prefixes `toml:"prefixes"`
}

func readGroupsFile(path string) (*groupsFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the groups file: %w", err)
	}
	file := new(groupsFile)
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF")))).DisallowUnknownFields().Decode(file)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		err = fmt.Errorf("unknown key:\n%s", unknown.String())
	} else if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		err = fmt.Errorf("invalid TOML:\n%s", syntax.String())
	}
	for index := 0; index < len(file.Grants) && err == nil; index++ {
		if err = file.Grants[index].normalize(); err != nil {
			err = fmt.Errorf("grant %d with group=%.64q: %w", index+1, file.Grants[index].Group, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("groups file %s: %w", path, err)
	}
	file.UserClaim, file.GroupsClaim = cmp.Or(file.UserClaim, "sub"), cmp.Or(file.GroupsClaim, "groups")
	return file, nil
}

func (g *groupGrant) normalize() (err error) {
	if g.Group == "" {
		return errors.New("the key group is missing")
	}
	if g.Prefixes != nil && len(g.Prefixes) == 0 {
		return errors.New("prefixes is empty; omit that key to permit all streams")
	}
	if g.Prefixes, err = security.ParsePrefixes(g.Prefixes); err != nil {
		return err
	}
	return security.Grant{Scopes: g.Scopes, Prefixes: g.Prefixes}.Validate()
}

// findGrants takes the claims of a verified token. It returns the actor with an error too, for the audit log.
func (f *groupsFile) findGrants(claims map[string]any) (actor string, grants []security.Grant, _ error) {
	user, _ := claims[f.UserClaim].(string)
	if user == "" {
		return "", nil, series.Errorf(series.CodeForbidden, "the provider's token lacks the claim %q, which is the user_claim of the groups file", f.UserClaim)
	}
	groups, isList := claims[f.GroupsClaim].([]any)
	if !isList { // Some providers send a single group as a string.
		groups = []any{claims[f.GroupsClaim]}
	}
	for _, grant := range f.Grants {
		if slices.Contains(groups, any(grant.Group)) {
			grants = append(grants, security.Grant{Scopes: grant.Scopes, Prefixes: grant.Prefixes})
		}
	}
	if grants == nil {
		return "oidc:" + user, nil, series.Errorf(series.CodeForbidden, "user %.64q has no group with a grant: the claim %q is %.256s",
			user, f.GroupsClaim, fmt.Sprint(claims[f.GroupsClaim]))
	}
	return "oidc:" + user, grants, nil
}
