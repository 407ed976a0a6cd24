package security

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/series"
)

// Anonymous is the actor of a request without valid credentials.
const Anonymous = "anonymous"

// Grant permits some operations on some streams.
type Grant struct {
	Scopes   []Scope
	Prefixes Prefixes
}

// Caller is the origin of a request.
type Caller struct {
	// Actor, Address and Via are the fields of series.AuditEntry.
	Actor, Address, Via string
	// Grants is nil for a caller that needs no token, which has every scope. A token has one, and a user one for each group.
	Grants []Grant
	// Prefixes has the only streams that the request may reveal or change, also in its calls to other servers.
	Prefixes Prefixes
	// originLacksAdminScope is set if a server makes the request on behalf of such a token.
	originLacksAdminScope bool
}

type callerKey struct{}

// WithCaller returns a context of a request of caller. Requests that are made with it are on behalf of caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	isAdmin := func(grant Grant) bool { return slices.Contains(grant.Scopes, ScopeAdmin) }
	ctx = delegation.WithOrigin(ctx, delegation.Origin{
		Actor: caller.Actor, Address: caller.Address, Prefixes: caller.Prefixes,
		LacksAdminScope: caller.originLacksAdminScope || (caller.HasToken() && !slices.ContainsFunc(caller.Grants, isAdmin)),
	})
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the zero Caller unless ctx is that of a request to a server.
func GetCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// RequireCaller is GetCaller for work that reveals streams. It fails if ctx has no caller, because the zero Caller has every right.
func RequireCaller(ctx context.Context) (Caller, error) {
	caller, isSet := ctx.Value(callerKey{}).(Caller)
	if !isSet {
		return caller, series.Errorf(series.CodeForbidden, "the context of the request has no caller")
	}
	return caller, nil
}

// HasToken reports whether c has presented a token to this server, or to the aggregator of its writes.
func (c Caller) HasToken() bool { return c.Grants != nil }

// FindPrefixes returns the streams for which c has one of scopes, or ScopeAdmin. Without any, the error has series.CodeForbidden.
func (c Caller) FindPrefixes(scopes ...Scope) (prefixes Prefixes, _ error) {
	if !c.HasToken() {
		return c.Prefixes, nil
	}
	isSufficient := func(scope Scope) bool { return scope == ScopeAdmin || slices.Contains(scopes, scope) }
	for _, grant := range c.Grants {
		if slices.ContainsFunc(grant.Scopes, isSufficient) {
			if len(grant.Prefixes) == 0 {
				return nil, nil
			}
			prefixes = append(prefixes, grant.Prefixes...)
		}
	}
	if len(prefixes) > 0 {
		return prefixes, nil
	}
	var granted []Scope
	for _, grant := range c.Grants {
		granted = append(granted, grant.Scopes...)
	}
	return nil, series.Errorf(series.CodeForbidden, "%s has the scopes %v, and the request needs %s", c.describeActor(), granted, scopes[0])
}

// FindReadablePrefixes is FindPrefixes for an operation that needs ScopeRead too.
func (c Caller) FindReadablePrefixes(scopes ...Scope) (Prefixes, error) {
	prefixes, err := c.FindPrefixes(scopes...)
	if err != nil {
		return nil, err
	}
	readable, err := c.FindPrefixes(ScopeRead)
	if err != nil {
		return nil, err
	}
	if common, exists := prefixes.Intersect(readable); exists {
		return common, nil
	}
	return nil, series.Errorf(series.CodeForbidden, "%s has the scopes %s and read for no common prefix", c.describeActor(), scopes[0])
}

// RequireScope returns an error with series.CodeForbidden unless c has one of scopes for all streams, or ScopeAdmin.
func (c Caller) RequireScope(scopes ...Scope) error {
	prefixes, err := c.FindPrefixes(scopes...)
	if len(prefixes) > 0 {
		return c.NewRestrictionError()
	}
	return err
}

// NewRestrictionError returns the refusal of a request that cannot be limited to prefixes.
func (c Caller) NewRestrictionError() error {
	return series.Errorf(series.CodeForbidden, "%s is limited to prefixes, and the request concerns all streams", c.describeActor())
}

func (c Caller) describeActor() string {
	if name, isToken := strings.CutPrefix(c.Actor, "token:"); isToken {
		return fmt.Sprintf("token %q", name)
	}
	return strconv.Quote(c.Actor)
}

type refusalRecorderKey struct{}

// WithRefusalRecorder returns a context for which RecordRefusal calls recordRefusal.
func WithRefusalRecorder(ctx context.Context, recordRefusal func(error)) context.Context {
	return context.WithValue(ctx, refusalRecorderKey{}, recordRefusal)
}

// RecordRefusal adds cause to the audit log, unless it is nil. It returns cause.
func RecordRefusal(ctx context.Context, cause error) error {
	if cause == nil {
		return nil
	}
	if recordRefusal, isSet := ctx.Value(refusalRecorderKey{}).(func(error)); isSet {
		recordRefusal(cause)
	}
	return cause
}

// RequireScope is Caller.RequireScope for a handler whose request needs a further scope because of its content.
func RequireScope(ctx context.Context, scope Scope) error {
	return RecordRefusal(ctx, GetCaller(ctx).RequireScope(scope))
}

// ResolveDelegation returns the caller on whose behalf c makes a request. A caller with a token cannot delegate.
func (c Caller) ResolveDelegation(header http.Header) (Caller, error) {
	if c.HasToken() {
		return c, nil
	}
	origin, isDelegated, err := delegation.ParseHeader(header)
	if err == nil && slices.Contains(origin.Prefixes, "") {
		err = errors.New("it has an empty prefix")
	}
	if err != nil {
		return c, series.Errorf(series.CodeForbidden, "the caller of a delegated request is unknown: %v", err)
	}
	if !isDelegated {
		return c, nil
	}
	return Caller{
		Actor: origin.Actor, Address: origin.Address, Via: c.Actor + " at " + c.Address,
		Prefixes: origin.Prefixes, originLacksAdminScope: origin.LacksAdminScope,
	}, nil
}
