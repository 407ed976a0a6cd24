package s3proxy

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// minCopiedBytes excludes the objects that are replaced, or written conditionally.
const minCopiedBytes = 64 << 10

// memoryCopy answers the reads of large objects in place of next. An S3 server on the
// cores of the benchmark would otherwise use more CPU time than the nodes.
type memoryCopy struct {
	next    http.Handler
	objects sync.Map // The content, by the path of the URL.
}

func (m *memoryCopy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	path := request.URL.Path
	if stored, isCopied := m.objects.Load(path); isCopied && request.Method == http.MethodGet {
		response.Header().Set("ETag", `"0"`)
		response.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(response, request, "", time.Unix(1e9, 0), bytes.NewReader(stored.([]byte)))
		return
	}
	body := make([]byte, max(request.ContentLength, 0))
	if _, err := io.ReadFull(request.Body, body); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), request.Body))
	m.next.ServeHTTP(response, request)
	switch {
	case request.URL.Query().Has("delete"):
		for _, element := range strings.Split(string(body), "<Key>")[1:] {
			key, _, _ := strings.Cut(element, "</Key>")
			m.objects.Delete(strings.TrimSuffix(path, "/") + "/" + key)
		}
	case request.Method == http.MethodPut && len(body) >= minCopiedBytes && request.URL.RawQuery == "" && response.Header().Get("ETag") != "":
		m.objects.Store(path, body)
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		m.objects.Delete(path)
	}
}
