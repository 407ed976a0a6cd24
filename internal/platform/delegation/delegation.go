// Package delegation tells a server on whose behalf another server makes a request.
// That affects the audit log, the limits of snapshots and the visible streams, and grants no permission.
package delegation

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

const headerName = "Phasordb-On-Behalf-Of"

// Origin identifies the caller of the original request.
type Origin struct {
	Actor, Address  string
	LacksAdminScope bool
	// Prefixes is security.Caller.Prefixes. Release 0.4.0 ignores it, so no request has any before format version 5.
	Prefixes []string
}

type originKey struct{}

// WithOrigin returns a context for requests on behalf of origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// GetOrigin returns the zero Origin unless ctx descends from a result of WithOrigin.
func GetOrigin(ctx context.Context) Origin {
	origin, _ := ctx.Value(originKey{}).(Origin)
	return origin
}

// SetHeader adds the origin of its context, if it has one, to an outgoing request.
func SetHeader(request *http.Request) {
	if origin := GetOrigin(request.Context()); origin.Actor != "" || len(origin.Prefixes) > 0 {
		values := url.Values{"actor": {origin.Actor}, "address": {origin.Address}, "prefix": origin.Prefixes}
		if origin.LacksAdminScope {
			values.Set("admin", "false")
		}
		request.Header.Set(headerName, values.Encode())
	}
}

// ParseHeader returns the origin that an incoming request claims. A malformed header is an error, because any part of it can restrict the request.
func ParseHeader(header http.Header) (_ Origin, isDelegated bool, _ error) {
	texts := header.Values(headerName)
	if len(texts) == 0 {
		return Origin{}, false, nil
	}
	values, err := url.ParseQuery(texts[0])
	if err != nil || len(texts) > 1 || values.Get("actor") == "" || values.Has("admin") && values.Get("admin") != "false" {
		return Origin{}, false, fmt.Errorf("the header %s is %.256q, expected one URL query with an actor", headerName, texts)
	}
	return Origin{Actor: values.Get("actor"), Address: values.Get("address"), LacksAdminScope: values.Has("admin"), Prefixes: values["prefix"]}, true, nil
}
