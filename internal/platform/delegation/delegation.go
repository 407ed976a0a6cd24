// Package delegation tells a server on whose behalf another server makes a request.
// That affects only the audit log, and grants no permission.
package delegation

import (
	"context"
	"net/http"
	"net/url"
)

const headerName = "Phasordb-On-Behalf-Of"

// Origin identifies the caller of the original request.
type Origin struct{ Actor, Address string }

type originKey struct{}

// WithOrigin returns a context for requests on behalf of origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// SetHeader adds the origin of its context, if it has one, to an outgoing request.
func SetHeader(request *http.Request) {
	if origin, _ := request.Context().Value(originKey{}).(Origin); origin.Actor != "" {
		request.Header.Set(headerName, url.Values{"actor": {origin.Actor}, "address": {origin.Address}}.Encode())
	}
}

// ParseHeader returns the origin that an incoming request claims.
func ParseHeader(header http.Header) (_ Origin, isDelegated bool) {
	values, _ := url.ParseQuery(header.Get(headerName))
	origin := Origin{Actor: values.Get("actor"), Address: values.Get("address")}
	return origin, origin.Actor != ""
}
