package transport

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
)

func TestConnectionsOfConcurrentCallsAreReused(t *testing.T) {
	const callCount = 200
	clientAddresses, responses := make(chan string), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		clientAddresses <- request.RemoteAddr
		select {
		case <-responses:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	dialer := NewDialer(nil, "")
	defer dialer.Close()
	connections, failures := map[string]bool{}, make(chan error, callCount)
	for range 2 {
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
				response, err := dialer.Do(request)
				if err != nil {
					failures <- err
					return
				}
				response.Body.Close()
			})
			select {
			case address := <-clientAddresses:
				connections[address] = true
			case err := <-failures:
				t.Fatal(err)
			}
		}
		for range callCount {
			responses <- struct{}{}
		}
		calls.Wait()
	}
	if len(connections) != callCount {
		t.Fatalf("two rounds of %d concurrent calls used %d connections, expected %[1]d", callCount, len(connections))
	}
}
