// Package web serves the embedded web page: a stream explorer and a cluster
// view, which use only the HTTP API. The files need no build step.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"time"
)

//go:generate sh -c "npm ci && npm run vendor"

//go:embed static
var files embed.FS

// contentSecurityPolicy permits only the page's own files. Trusted Types make
// the browser refuse any string as markup, so a stream name stays text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Register adds the page to mux, at / and /assets/.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "/index.html") })
	mux.HandleFunc("GET /assets/", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, request.URL.Path) })
}

func serveFile(writer http.ResponseWriter, request *http.Request, path string) {
	content, err := files.ReadFile("static" + path)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache") // The browser revalidates, so an upgrade takes effect at the next load.
	header.Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
	http.ServeContent(writer, request, path, time.Time{}, bytes.NewReader(content))
}
