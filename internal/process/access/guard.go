// Package access decides which requests a server accepts.
//
// Invariant: a request reaches a handler only through Guard, and a path that
// the table of rules does not list needs a cluster certificate or the admin scope.
// A caller with prefixes reaches only the handlers that the table declares as filtered.
package access

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	rpcPathPrefix = "/phasordb.v1."
	// interruptDelay is the time in which a handler can still send its error after the revocation of its token.
	interruptDelay = 500 * time.Millisecond
)

var (
	originProtection = http.NewCrossOriginProtection()
	rpcErrorWriter   = connect.NewErrorWriter()
)

// RefusalRecorder receives each refusal of a request. It must not block.
type RefusalRecorder func(caller security.Caller, request string, cause error)

// IgnoreRefusal is the RefusalRecorder of a process that is not part of a cluster.
func IgnoreRefusal(security.Caller, string, error) {}

// Guard returns a handler that passes the permitted requests to next, with their
// security.Caller. addresses are those by which the server is known.
func (p Policy) Guard(next http.Handler, recordRefusal RefusalRecorder, addresses ...string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		pattern := findPattern(request)
		caller, err := p.authorizeRequest(request, rules[pattern], addresses)
		// Only a server sends a body that can need longer: the tail of a journal.
		if caller.HasToken() || request.URL.Path != pbconnect.JournalServiceStoreTailProcedure {
			transport.LimitBodyTime(writer, request)
		}
		if caller.Actor != security.Anonymous {
			transport.MarkAuthenticated(request)
		} else if p.Identity != nil || err != nil {
			transport.LimitAnonymousRequest(writer, request)
		}
		if err == nil {
			caller, err = caller.ResolveDelegation(request.Header)
		}
		if err == nil {
			err = p.checkRestriction(caller, pattern)
		}
		recordCause := func(cause error) {
			recordRefusal(caller, request.Method+" "+request.URL.Path, cause) // The query can contain a secret.
		}
		if err != nil {
			recordCause(err)
			refuseRequest(writer, request, series.AsError(err))
			return
		}
		ctx := security.WithCaller(request.Context(), caller)
		if caller.HasToken() {
			ctx = security.WithRefusalRecorder(context.WithValue(ctx, tokenSecretKey{}, getSecret(request)), recordCause)
			var stop func()
			ctx, stop = p.watchToken(ctx, getSecret(request), caller.Grants, func() { transport.InterruptRequest(writer, request) })
			defer stop()
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// authorizeRequest also returns the caller of a request that it refuses.
func (p Policy) authorizeRequest(request *http.Request, required rule, addresses []string) (_ security.Caller, err error) {
	caller := security.Caller{Actor: security.Anonymous, Address: request.RemoteAddr}
	if err := p.checkBrowserRequest(request, required, addresses); err != nil {
		return caller, err
	}
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		caller.Actor = "certificate:" + request.TLS.VerifiedChains[0][0].Subject.CommonName
		return caller, nil
	}
	if p.Identity == nil || len(required.scopes) == 0 {
		return caller, nil
	}
	actor, grants, err := p.authenticateSecret(request.Context(), getSecret(request))
	if caller.Actor, caller.Grants = cmp.Or(actor, security.Anonymous), grants; err != nil {
		return caller, err
	}
	if required.needsRead {
		caller.Prefixes, err = caller.FindReadablePrefixes(required.scopes...)
	} else {
		caller.Prefixes, err = caller.FindPrefixes(required.scopes...)
	}
	return caller, err
}

// checkRestriction refuses a caller with prefixes wherever those could be ignored.
func (p Policy) checkRestriction(caller security.Caller, pattern string) error {
	switch {
	case len(caller.Prefixes) == 0:
		return nil
	case !caller.HasToken() && pattern == defaultPattern:
		return nil // A filtered handler makes a call that no client can make, such as a read of a journal.
	case !rules[pattern].isFiltered:
		return caller.NewRestrictionError()
	case caller.HasToken() && p.Cluster != nil && !IsFinalized(p.Cluster):
		return series.Errorf(series.CodeUnavailable, "a token with prefixes needs format version 5, because an earlier node would ignore them; "+
			"retry once the server has started, and the upgrade is finalized")
	default:
		return nil
	}
}

// watchToken returns a context that ends when the token is revoked, expires or gets other grants, because a stream can stay open for months.
// A context ends no read of a body and no write of a reply, so it then calls interrupt, unless stop is called first.
func (p Policy) watchToken(ctx context.Context, secret string, grants []security.Grant, interrupt func()) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	checkToken := func() error {
		_, current, err := p.authenticateSecret(ctx, secret)
		if err == nil && !reflect.DeepEqual(current, grants) {
			return series.Errorf(series.CodeUnavailable, "the grants of the token have changed")
		}
		return err
	}
	var interruption sync.Once
	timer := time.AfterFunc(security.ReloadInterval, func() {
		err := checkToken()
		for ; err == nil; err = checkToken() {
			if !task.System.Sleep(ctx, security.ReloadInterval) {
				return
			}
		}
		cancel(err)
		time.AfterFunc(interruptDelay, func() { interruption.Do(interrupt) })
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
		interruption.Do(func() {})
	}
}

// checkBrowserRequest refuses what a page of another origin can make a browser send.
func (p Policy) checkBrowserRequest(request *http.Request, required rule, addresses []string) *series.Error {
	// After DNS rebinding such a page is of the same origin, but Host has its
	// name. Under TLS the browser rejects the certificate for that name.
	isExempt := p.Identity != nil || (p.Insecure && len(required.scopes) == 0) // A health checker can send any name.
	if host := getHost(request.Host); !isExempt && !isOwnHost(host, addresses) && !isOwnHost(host, strings.Split(p.AllowedHosts, ",")) {
		return series.Errorf(series.CodeForbidden,
			"the Host header is %q, expected localhost, an IP address or a name in --allowed-hosts, because this server has no TLS", request.Host)
	}
	// A link may open the page or a query. Any other GET, such as that of a profile, counts as a mutation.
	if len(required.scopes) > 0 && !slices.Contains(required.scopes, security.ScopeRead) {
		request = &http.Request{Method: http.MethodPost, Host: request.Host, URL: request.URL, Header: request.Header}
	}
	if err := originProtection.Check(request); err != nil {
		return series.Errorf(series.CodeForbidden, "%v", err)
	}
	return nil
}

func isOwnHost(host string, addresses []string) bool {
	return host == "" || host == "localhost" || net.ParseIP(host) != nil ||
		slices.ContainsFunc(addresses, func(address string) bool { return host == getHost(address) })
}

func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.ToLower(strings.Trim(address, "[]"))
}

// getSecret accepts the schemes Bearer, Token (InfluxDB 2 clients) and Basic (InfluxDB 1 clients).
func getSecret(request *http.Request) string {
	if _, password, ok := request.BasicAuth(); ok {
		return password
	}
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "Token") {
		return strings.TrimSpace(secret)
	}
	return ""
}

func refuseRequest(writer http.ResponseWriter, request *http.Request, failure *series.Error) {
	code := connect.CodePermissionDenied
	if failure.Code == series.CodeUnavailable {
		code = connect.CodeUnavailable
	}
	if failure.Code == series.CodeUnauthorized {
		code = connect.CodeUnauthenticated
		writer.Header().Set("WWW-Authenticate", `Bearer realm="phasordb"`)
	}
	if strings.HasPrefix(request.URL.Path, rpcPathPrefix) {
		_ = rpcErrorWriter.Write(writer, request, connect.NewError(code, errors.New(failure.Message)))
	} else {
		httpreply.WriteRequestError(writer, request, failure)
	}
}
