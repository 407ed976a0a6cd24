// Package s3proxy runs a real S3 server behind a proxy that adds the latency
// and the refusals of a remote service.
package s3proxy

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/seaweedfs"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	maxIdleConnections = 4096
	slowDownReply      = `<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>`
)

// handler applies a profile to the requests for next.
type handler struct {
	profile      workload.S3Profile
	next         http.Handler
	isDown       atomic.Bool
	requestCount atomic.Int64
	// rangeReadCount and rangeReadBytes describe the requests for a part of an object.
	rangeReadCount, rangeReadBytes atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
}

func (h *handler) drawOutcome() (delay time.Duration, isRefused bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	profile := h.profile
	delay = time.Duration(profile.MinDelay) + time.Duration(h.random.Float64()*float64(profile.MaxDelay-profile.MinDelay))
	if h.random.Float64() < profile.OutlierFraction {
		delay += time.Duration(profile.OutlierDelay)
	}
	return delay, h.random.Float64() < profile.SlowDownFraction
}

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	h.requestCount.Add(1)
	var first, last int64
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
		h.rangeReadCount.Add(1)
		h.rangeReadBytes.Add(last - first + 1)
	}
	delay, isRefused := h.drawOutcome()
	task.System.Sleep(request.Context(), delay)
	if !isRefused && !h.isDown.Load() {
		h.next.ServeHTTP(response, request)
		return
	}
	_, _ = io.Copy(io.Discard, request.Body) // An unread body would reset the connection.
	response.Header().Set("Content-Type", "application/xml")
	response.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(response, slowDownReply)
}

// Proxy forwards requests to an S3 server.
type Proxy struct {
	*httptest.Server
	handler *handler
}

// StartProxy starts a proxy on loopback for the S3 server at endpoint.
func StartProxy(endpoint *url.URL, profile workload.S3Profile, seed uint64) *Proxy {
	// This proxy keeps the Host header, which the signature covers.
	forwarder := httputil.NewSingleHostReverseProxy(endpoint)
	forwarder.Transport = &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}
	forwarder.ErrorLog = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) // Nodes cancel hedged requests.
	profiled := &handler{profile: profile, next: forwarder, random: rand.New(rand.NewPCG(seed, 0))}
	if profile.ReadsFromMemory {
		profiled.next = &memoryCopy{next: forwarder}
	}
	return &Proxy{Server: httptest.NewServer(profiled), handler: profiled}
}

// GetRequestCount returns the number of requests so far, with retries and hedged requests.
func (p *Proxy) GetRequestCount() int64 { return p.handler.requestCount.Load() }

// Store is an S3 server with its proxy.
type Store struct {
	server *seaweedfs.Server
	proxy  *Proxy
}

// Start starts a Store with its data in directory. It sets the credentials in
// the environment of this process, from which the nodes inherit them.
func Start(ctx context.Context, directory string, profile workload.S3Profile, seed uint64) (*Store, error) {
	for name, value := range seaweedfs.Environment {
		if err := os.Setenv(name, value); err != nil {
			return nil, err
		}
	}
	server, err := seaweedfs.Start(ctx, directory)
	if err != nil {
		return nil, err
	}
	return &Store{server: server, proxy: StartProxy(&url.URL{Scheme: "http", Host: server.Address}, profile, seed)}, nil
}

// URL returns the value of the nodes' --object-store flag.
func (s *Store) URL() string { return seaweedfs.FormatURL(s.proxy.Listener.Addr().String()) }

// Endpoint returns the URL of the proxy.
func (s *Store) Endpoint() string { return s.proxy.URL }

// CountRangeReads returns the number and the size of the reads so far, with retries and hedged requests.
func (s *Store) CountRangeReads() (count, sizeBytes int64) {
	return s.proxy.handler.rangeReadCount.Load(), s.proxy.handler.rangeReadBytes.Load()
}

// SetAvailable starts or ends an outage, in which every request is refused.
func (s *Store) SetAvailable(isAvailable bool) error {
	s.proxy.handler.isDown.Store(!isAvailable)
	return nil
}

// SumObjectSizes returns the total size of the objects.
func (s *Store) SumObjectSizes(ctx context.Context) (int64, error) {
	return s.server.SumObjectSizes(ctx)
}

// Close stops the server and the proxy.
func (s *Store) Close() {
	s.server.Close()
	s.proxy.Close()
}
