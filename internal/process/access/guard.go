// Package access decides which requests a server accepts.
//
// Invariant: a request reaches a handler only through Guard, and a path that
// the table of rules does not list needs a cluster certificate or the admin scope.
package access

import (
	"context"
	"errors"
	"net"
	"net/http"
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
		caller, err := p.authorizeRequest(request, addresses)
		// Only a server sends a body that can need longer: the tail of a journal.
		if caller.Token != nil || request.URL.Path != pbconnect.JournalServiceStoreTailProcedure {
			transport.LimitBodyTime(writer, request)
		}
		if caller.Actor != security.Anonymous {
			transport.MarkAuthenticated(request)
		} else if p.Identity != nil || err != nil {
			transport.LimitAnonymousRequest(writer, request)
		}
		recordCause := func(cause error) {
			recordRefusal(caller, request.Method+" "+request.URL.Path, cause) // The query can contain a secret.
		}
		if err != nil {
			recordCause(err)
			refuseRequest(writer, request, series.AsError(err))
			return
		}
		ctx := security.WithCaller(request.Context(), caller.ResolveDelegation(request.Header))
		if caller.Token != nil {
			ctx = security.WithRefusalRecorder(ctx, recordCause)
			var stop func()
			ctx, stop = p.watchToken(ctx, getSecret(request), caller.Token.Scopes, func() { transport.InterruptRequest(writer, request) })
			defer stop()
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// authorizeRequest also returns the caller of a request that it refuses.
func (p Policy) authorizeRequest(request *http.Request, addresses []string) (security.Caller, error) {
	caller := security.Caller{Actor: security.Anonymous, Address: request.RemoteAddr}
	required, needsRead := findRule(request)
	if err := p.checkBrowserRequest(request, required, addresses); err != nil {
		return caller, err
	}
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		caller.Actor = "certificate:" + request.TLS.VerifiedChains[0][0].Subject.CommonName
		return caller, nil
	}
	if p.Identity == nil || len(required) == 0 {
		return caller, nil
	}
	token, err := p.findToken(getSecret(request))
	if err != nil {
		return caller, err
	}
	caller.Actor, caller.Token = "token:"+token.Name, &token
	err = caller.RequireScope(required...)
	if err == nil && needsRead {
		err = caller.RequireScope(security.ScopeRead)
	}
	return caller, err
}

// watchToken returns a context that ends when the token is revoked or its scopes change, because a stream can stay open for months.
// A context ends no read of a body and no write of a reply, so it then calls interrupt, unless stop is called first.
func (p Policy) watchToken(ctx context.Context, secret string, scopes []security.Scope, interrupt func()) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	isUnchanged := func() bool {
		token, _ := p.Tokens.Lookup(secret)
		return slices.Equal(token.Scopes, scopes)
	}
	var interruption sync.Once
	timer := time.AfterFunc(security.ReloadInterval, func() {
		for isUnchanged() {
			if !task.System.Sleep(ctx, security.ReloadInterval) {
				return
			}
		}
		cancel()
		time.AfterFunc(interruptDelay, func() { interruption.Do(interrupt) })
	})
	return ctx, func() {
		timer.Stop()
		cancel()
		interruption.Do(func() {})
	}
}

// checkBrowserRequest refuses what a page of another origin can make a browser send.
func (p Policy) checkBrowserRequest(request *http.Request, required rule, addresses []string) *series.Error {
	// After DNS rebinding such a page is of the same origin, but Host has its
	// name. Under TLS the browser rejects the certificate for that name.
	isExempt := p.Identity != nil || (p.Insecure && len(required) == 0) // A health checker can send any name.
	if host := getHost(request.Host); !isExempt && !isOwnHost(host, addresses) && !isOwnHost(host, strings.Split(p.AllowedHosts, ",")) {
		return series.Errorf(series.CodeForbidden,
			"the Host header is %q, expected localhost, an IP address or a name in --allowed-hosts, because this server has no TLS", request.Host)
	}
	// A link may open the page or a query. Any other GET, such as that of a profile, counts as a mutation.
	if len(required) > 0 && !slices.Contains(required, security.ScopeRead) {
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

func (p Policy) findToken(secret string) (security.Token, error) {
	token, isFound := p.Tokens.Lookup(secret)
	isOutdated := p.Tokens.IsOutdated()
	if !isFound && !isOutdated {
		token, isFound = p.Tokens.Lookup(secret) // The file may have become usable between the two calls.
	}
	switch {
	case secret == "":
		return token, series.Errorf(series.CodeUnauthorized, "the request has no token: pass --token-file, or the header Authorization: Bearer TOKEN")
	case isOutdated:
		return token, series.Errorf(series.CodeUnavailable, "the server cannot verify the token, because its tokens file is missing or invalid")
	case !isFound:
		return token, series.Errorf(series.CodeUnauthorized, "the token is unknown or revoked")
	default:
		return token, nil
	}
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
