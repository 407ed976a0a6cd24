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
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const rpcPathPrefix = "/phasordb.v1."

var (
	originProtection = http.NewCrossOriginProtection()
	rpcErrorWriter   = connect.NewErrorWriter()
)

// Guard returns a handler that passes the permitted requests to next. addresses
// are those by which the server is known.
func (p Policy) Guard(next http.Handler, addresses ...string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		required := findRule(request)
		if err := p.checkBrowserRequest(request, required, addresses); err != nil {
			refuseRequest(writer, request, err)
			return
		}
		hasClusterCertificate := request.TLS != nil && len(request.TLS.VerifiedChains) > 0
		if p.Identity == nil || len(required) == 0 || hasClusterCertificate {
			next.ServeHTTP(writer, request)
			return
		}
		secret := getSecret(request)
		if err := p.checkToken(secret, required); err != nil {
			refuseRequest(writer, request, err)
			return
		}
		// A stream can stay open for months, so it ends when its token is revoked.
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer time.AfterFunc(security.ReloadInterval, func() {
			for p.checkToken(secret, required) == nil && task.System.Sleep(ctx, security.ReloadInterval) {
			}
			cancel()
		}).Stop()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// checkBrowserRequest refuses what a page of another origin can make a browser send.
func (p Policy) checkBrowserRequest(request *http.Request, required rule, addresses []string) *series.Error {
	// After DNS rebinding such a page is of the same origin, but Host has its
	// name. Under TLS the browser rejects the certificate for that name.
	if p.Identity == nil && !p.Insecure && !isOwnHost(getHost(request.Host), addresses) {
		return series.Errorf(series.CodeForbidden, "the Host header is %q, expected localhost or an IP address, because this server has no TLS", request.Host)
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

func (p Policy) checkToken(secret string, required rule) *series.Error {
	if secret == "" {
		return series.Errorf(series.CodeUnauthorized, "the request has no token: pass --token-file, or the header Authorization: Bearer TOKEN")
	}
	token, found := p.Tokens.Lookup(secret)
	if !found {
		return series.Errorf(series.CodeUnauthorized, "the token is unknown or revoked")
	}
	if !slices.ContainsFunc(token.Scopes, func(scope security.Scope) bool { return slices.Contains(required, scope) }) {
		return series.Errorf(series.CodeForbidden, "token %q has the scopes %v, and the request needs %s", token.Name, token.Scopes, required[0])
	}
	return nil
}

func refuseRequest(writer http.ResponseWriter, request *http.Request, failure *series.Error) {
	code := connect.CodePermissionDenied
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
