package security

import (
	"context"
	"net/http"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/series"
)

// Anonymous is the actor of a request without valid credentials.
const Anonymous = "anonymous"

// Caller is the origin of a request.
type Caller struct {
	// Actor, Address and Via are the fields of series.AuditEntry.
	Actor, Address, Via string
	// Token is nil for a caller that needs none, which has every scope.
	Token *Token
	// originLacksAdminScope is set if a server makes the request on behalf of such a token.
	originLacksAdminScope bool
}

type callerKey struct{}

// WithCaller returns a context of a request of caller. Requests that are made with it are on behalf of caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	lacksAdminScope := caller.originLacksAdminScope || (caller.Token != nil && !slices.Contains(caller.Token.Scopes, ScopeAdmin))
	ctx = delegation.WithOrigin(ctx, delegation.Origin{Actor: caller.Actor, Address: caller.Address, LacksAdminScope: lacksAdminScope})
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the zero Caller unless ctx is that of a request to a server.
func GetCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// RequireScope returns an error with series.CodeForbidden unless c has one of scopes, or ScopeAdmin.
func (c Caller) RequireScope(scopes ...Scope) error {
	isSufficient := func(scope Scope) bool { return scope == ScopeAdmin || slices.Contains(scopes, scope) }
	if c.Token == nil || slices.ContainsFunc(c.Token.Scopes, isSufficient) {
		return nil
	}
	return series.Errorf(series.CodeForbidden, "token %q has the scopes %v, and the request needs %s", c.Token.Name, c.Token.Scopes, scopes[0])
}

type refusalRecorderKey struct{}

// WithRefusalRecorder returns a context for which RequireScope passes each of its errors to recordRefusal.
func WithRefusalRecorder(ctx context.Context, recordRefusal func(error)) context.Context {
	return context.WithValue(ctx, refusalRecorderKey{}, recordRefusal)
}

// RequireScope is Caller.RequireScope for a handler whose request needs a further scope because of its content.
func RequireScope(ctx context.Context, scope Scope) error {
	err := GetCaller(ctx).RequireScope(scope)
	if recordRefusal, isSet := ctx.Value(refusalRecorderKey{}).(func(error)); isSet && err != nil {
		recordRefusal(err)
	}
	return err
}

// ResolveDelegation returns the caller on whose behalf c makes a request. A caller with a token cannot delegate.
func (c Caller) ResolveDelegation(header http.Header) Caller {
	origin, isDelegated := delegation.ParseHeader(header)
	if c.Token != nil || !isDelegated {
		return c
	}
	return Caller{Actor: origin.Actor, Address: origin.Address, Via: c.Actor + " at " + c.Address, originLacksAdminScope: origin.LacksAdminScope}
}
