// Package signin accepts the tokens of an OpenID Connect provider, and lets the web page obtain one.
//
// Invariant: a node keeps no session. The provider's signed token and the groups file decide each request, so any node can serve it.
package signin

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	providerTimeout = 10 * time.Second
	// Each discovery replaces the cached keys, so a key that the provider has withdrawn lasts at most discoveryInterval.
	discoveryInterval   = 15 * time.Minute
	discoveryRetryDelay = 2 * time.Second
	// Anyone can send a token with an unknown key or a false code, so these limit a node's requests to the provider in each second.
	maxKeyFetchRate = 2
	maxExchangeRate = 20
)

// Flags are the command-line flags of a node, in kong's notation.
type Flags struct {
	Issuer           string `name:"oidc-issuer" env:"PHASORDB_OIDC_ISSUER" placeholder:"URL" help:"Accept the users of this OpenID Connect provider. It requires --tls-dir and --oidc-groups-file."`
	GroupsFile       string `name:"oidc-groups-file" env:"PHASORDB_OIDC_GROUPS_FILE" placeholder:"FILE" help:"The TOML file that maps the provider's groups to scopes and prefixes."`
	ClientID         string `name:"oidc-client-id" env:"PHASORDB_OIDC_CLIENT_ID" default:"phasordb" help:"The cluster's client ID at the provider, which is the audience of its tokens."`
	ClientSecretFile string `name:"oidc-client-secret-file" env:"PHASORDB_OIDC_CLIENT_SECRET_FILE" placeholder:"FILE" help:"A file with that client's secret, unless it is a public client."`
}

// Provider is a node's view of an OpenID Connect provider. It is safe for concurrent use.
type Provider struct {
	issuer, clientID, clientSecret string
	getGroups                      func() (*groupsFile, error)
	discovered                     atomic.Pointer[discovery]
	exchangeLimiter                *rate.Limiter
}

// discovery has the last provider that has answered, or else the last error.
type discovery struct {
	provider *oidc.Provider
	err      error
}

// Start returns nil without an issuer. It reads the files, and then follows the provider until ctx ends, so a node starts while that is down.
func (f Flags) Start(ctx context.Context) (*Provider, error) {
	if f.Issuer+f.GroupsFile+f.ClientSecretFile == "" {
		return nil, nil
	}
	if f.Issuer == "" || f.GroupsFile == "" || f.ClientID == "" {
		return nil, errors.New("--oidc-issuer, --oidc-groups-file and --oidc-client-id must all have values")
	}
	if !isProtectedURL(f.Issuer) {
		return nil, fmt.Errorf("--oidc-issuer=%q, expected an https URL, or an http URL on loopback", f.Issuer)
	}
	getGroups, err := security.FollowFile(func() (*groupsFile, error) { return readGroupsFile(f.GroupsFile) })
	if err != nil {
		return nil, err
	}
	p := &Provider{issuer: f.Issuer, clientID: f.ClientID, getGroups: getGroups, exchangeLimiter: rate.NewLimiter(maxExchangeRate, maxExchangeRate)}
	if f.ClientSecretFile != "" {
		content, err := os.ReadFile(f.ClientSecretFile)
		if err != nil { // The path is omitted because a common mistake is to pass the secret in its place.
			return nil, fmt.Errorf("read --oidc-client-secret-file: %w", errors.Unwrap(err))
		}
		p.clientSecret = strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	}
	p.discovered.Store(&discovery{err: errors.New("it has not answered yet")})
	go p.repeatDiscovery(ctx)
	return p, nil
}

func isProtectedURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" &&
		(parsed.Scheme == "https" || parsed.Scheme == "http" && (parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()))
}

// pacedTransport delays requests beyond its rate. The key set has at most one in progress.
type pacedTransport struct{ limiter *rate.Limiter }

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(request)
}

// discover returns a provider that has fetched its keys, so that it needs no request if the provider fails later.
func (p *Provider) discover(ctx context.Context) (*oidc.Provider, error) {
	provider, err := oidc.NewProvider(ctx, p.issuer)
	if err != nil {
		return nil, err
	}
	// The library fetches keys only for a token that it cannot verify.
	encode := base64.RawURLEncoding.EncodeToString
	unsigned := encode([]byte(`{"alg":"RS256"}`)) + "." + encode([]byte("{}")) + "."
	verifier := provider.Verifier(&oidc.Config{SupportedSigningAlgs: []string{oidc.RS256}, SkipClientIDCheck: true, SkipIssuerCheck: true, SkipExpiryCheck: true})
	if _, err := verifier.Verify(ctx, unsigned); isKeyFetchError(err) {
		return nil, err
	}
	return provider, nil
}

// isKeyFetchError compares text, because the library has no type for this error.
func isKeyFetchError(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys")
}

func (p *Provider) repeatDiscovery(ctx context.Context) {
	ctx = oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout, Transport: pacedTransport{rate.NewLimiter(maxKeyFetchRate, maxKeyFetchRate)}})
	for delay := time.Duration(0); task.System.Sleep(ctx, delay); {
		provider, err := p.discover(ctx)
		if err == nil {
			p.discovered.Store(&discovery{provider: provider})
			delay = discoveryInterval
			continue
		}
		if delay != discoveryRetryDelay {
			slog.Error("cannot read the configuration of the OpenID Connect provider; retrying", "issuer", p.issuer, "error", err)
		}
		if delay = discoveryRetryDelay; p.discovered.Load().provider == nil {
			p.discovered.Store(&discovery{err: err})
		}
	}
}

// getState fails with series.CodeUnavailable until the provider has answered, and while the groups file is unusable.
func (p *Provider) getState() (*oidc.Provider, *groupsFile, error) {
	current := p.discovered.Load()
	if current.provider == nil {
		return nil, nil, series.Errorf(series.CodeUnavailable, "the node cannot use the provider %s: %.256s", p.issuer, current.err.Error())
	}
	groups, err := p.getGroups()
	if err != nil {
		return nil, nil, series.Errorf(series.CodeUnavailable, "the node's --oidc-groups-file is missing or invalid; its log has the cause")
	}
	return current.provider, groups, nil
}

// IsProviderToken reports whether secret has the form of a JSON Web Token, which no token of the cluster has.
func IsProviderToken(secret string) bool { return strings.Count(secret, ".") == 2 }

// Authenticate verifies the signature, the issuer, the audience and the expiry of a token, and returns its user and the grants of its groups.
func (p *Provider) Authenticate(ctx context.Context, secret string) (actor string, _ []security.Grant, _ error) {
	provider, groups, err := p.getState()
	if err != nil {
		return "", nil, err
	}
	var claims map[string]any
	token, err := provider.Verifier(&oidc.Config{ClientID: p.clientID}).Verify(ctx, secret)
	if err == nil {
		err = token.Claims(&claims)
	}
	switch _, isExpired := errors.AsType[*oidc.TokenExpiredError](err); {
	case err == nil:
		return groups.findGrants(claims)
	case isExpired:
		return "", nil, series.Errorf(series.CodeUnauthorized, "the provider's token has expired; sign in again")
	case isKeyFetchError(err):
		return "", nil, series.Errorf(series.CodeUnavailable, "the node cannot fetch the keys of the provider: %.256s", err.Error())
	default:
		return "", nil, series.Errorf(series.CodeUnauthorized, "the provider's token is invalid: %.256s", err.Error())
	}
}
