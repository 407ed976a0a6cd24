package signin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

// Path serves the authorization code flow of the web page. The page keeps the state and the PKCE verifier. The node
// redeems the code, so the provider needs no CORS setting, and the client's secret stays on the node.
const Path = "/v1/sign-in"

const maxFormBytes = 16 << 10

// Register adds Path to mux.
func (p *Provider) Register(mux *http.ServeMux) {
	mux.Handle("GET "+Path, newHandler(p.describeAuthorization))
	mux.Handle("POST "+Path, http.MaxBytesHandler(newHandler(p.redeemCode), maxFormBytes))
}

func newHandler(handle func(*http.Request) (map[string]string, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Cache-Control", "no-store")
		if reply, err := handle(request); err != nil {
			httpreply.WriteRequestError(response, request, err)
		} else {
			httpreply.WriteJSON(response, http.StatusOK, reply)
		}
	}
}

func (p *Provider) newOAuthConfig(redirectURL string) (*oauth2.Config, error) {
	provider, groups, err := p.getState()
	if err != nil {
		return nil, err
	}
	config := &oauth2.Config{
		ClientID: p.clientID, ClientSecret: p.clientSecret, Endpoint: provider.Endpoint(), RedirectURL: redirectURL,
		Scopes: append([]string{oidc.ScopeOpenID}, groups.RequestedScopes...),
	}
	// The library's own detection would send a refused code twice, which RFC 6749, 4.1.2 forbids.
	config.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
	if p.clientSecret == "" || !acceptsSecretInHeader(provider) {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return config, nil
}

// acceptsSecretInHeader is true by default, as OpenID Connect Discovery specifies.
func acceptsSecretInHeader(provider *oidc.Provider) bool {
	var metadata struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	return provider.Claims(&metadata) != nil || slices.Contains(metadata.Methods, "client_secret_basic") || !slices.Contains(metadata.Methods, "client_secret_post")
}

// exchangeCode repeats the request only if the provider has not authenticated the client, which can be registered for the secret in the form.
func exchangeCode(ctx context.Context, config *oauth2.Config, code, verifier string) (*oauth2.Token, error) {
	tokens, err := config.Exchange(ctx, code, oauth2.VerifierOption(verifier))
	refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err)
	if isRefused && config.Endpoint.AuthStyle == oauth2.AuthStyleInHeader &&
		(refusal.ErrorCode == "invalid_client" || refusal.Response.StatusCode == http.StatusUnauthorized) {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
		if tokens, retryError := config.Exchange(ctx, code, oauth2.VerifierOption(verifier)); retryError == nil {
			return tokens, nil
		} else if other, _ := errors.AsType[*oauth2.RetrieveError](retryError); other != nil && other.ErrorCode != refusal.ErrorCode {
			return nil, &oauth2.RetrieveError{Response: other.Response, ErrorCode: other.ErrorCode,
				ErrorDescription: fmt.Sprintf("%.100s; with the secret in the header: %s: %s", other.ErrorDescription, refusal.ErrorCode, refusal.ErrorDescription)}
		}
	}
	return tokens, err
}

// describeAuthorization returns the URL to which the page adds its state, its challenge and its own URL.
func (p *Provider) describeAuthorization(*http.Request) (map[string]string, error) {
	config, err := p.newOAuthConfig("")
	if err != nil {
		return nil, err
	}
	if !isProtectedURL(config.Endpoint.AuthURL) {
		return nil, series.Errorf(series.CodeUnavailable, "the provider has authorization_endpoint=%.128q, expected an https URL", config.Endpoint.AuthURL)
	}
	return map[string]string{"authorization_url": config.AuthCodeURL("")}, nil
}

// redeemCode returns the ID token of a user who has a grant.
func (p *Provider) redeemCode(request *http.Request) (map[string]string, error) {
	for _, name := range []string{"code", "code_verifier", "redirect_uri"} {
		if request.PostFormValue(name) == "" {
			return nil, series.Errorf(series.CodeInvalid, "the form has no field %s, or more than %d bytes", name, maxFormBytes)
		}
	}
	config, err := p.newOAuthConfig(request.PostFormValue("redirect_uri"))
	if err != nil {
		return nil, err
	}
	if !p.exchangeLimiter.Allow() {
		return nil, series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d sign-ins per second", maxExchangeRate)
	}
	ctx, cancel := context.WithTimeout(request.Context(), providerTimeout)
	defer cancel()
	tokens, err := exchangeCode(ctx, config, request.PostFormValue("code"), request.PostFormValue("code_verifier"))
	if refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err); isRefused && refusal.ErrorCode != "" {
		return nil, series.Errorf(series.CodeUnauthorized, "the provider has refused the sign-in: %.64s: %.256s", refusal.ErrorCode, refusal.ErrorDescription)
	}
	if err != nil {
		return nil, series.Errorf(series.CodeUnavailable, "redeem the code at the provider: %.256s", err.Error())
	}
	secret, _ := tokens.Extra("id_token").(string)
	if _, _, err := p.Authenticate(ctx, secret); err != nil {
		return nil, err
	}
	return map[string]string{"token": secret}, nil
}
