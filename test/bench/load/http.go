package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	maxHTTPRequests = 32 // In flight, for each collector.
	httpTimeout     = 10 * time.Second
	httpRetryDelay  = 20 * time.Millisecond
)

// httpProducer posts writes to one node, as a client behind a load balancer
// would, and moves to another node after a failure.
type httpProducer struct {
	client *client.Client
	dialer *transport.Dialer
	// addresses is a semaphore. Each element is the address that its holder uses.
	addresses chan string
}

type httpAck struct {
	done        chan struct{}
	err         error
	completedAt time.Time
}

// Wait needs no context: the request ends with that of its call.
func (a *httpAck) Wait(context.Context) error {
	<-a.done
	return a.err
}

func (a *httpAck) CompletedAt() time.Time { return a.completedAt }

func newHTTPProducer(c *client.Client, options client.Options) *httpProducer {
	producer := &httpProducer{client: c, dialer: newDialer(options), addresses: make(chan string, maxHTTPRequests)}
	address := chooseAddress(c)
	for range maxHTTPRequests {
		producer.addresses <- address
	}
	return producer
}

func newDialer(options client.Options) *transport.Dialer {
	dialer := transport.NewDialer(options.TLS, options.Token)
	dialer.SetDialFunc(options.DialContext)
	return dialer
}

func chooseAddress(c *client.Client) string {
	owners := c.Owners()
	if len(owners) == 0 {
		return ""
	}
	return owners[rand.IntN(len(owners))].Address
}

func (p *httpProducer) newSender(streams []series.Stream) (sendFunc, error) {
	type streamJSON struct {
		Name   string    `json:"name"`
		Times  []int64   `json:"times"`
		Values []float64 `json:"values"`
	}
	runs, elements := newRuns(streams), make([]streamJSON, len(streams))
	return func(ctx context.Context, times []int64, values []float64) ack {
		transposeFrames(runs, times, values)
		for index, run := range runs {
			elements[index] = streamJSON{run.Stream.Name, run.Points.Times, run.Points.Values}
		}
		body, err := json.Marshal(map[string]any{"streams": elements})
		if err != nil {
			return failedAck{err}
		}
		address, pending := <-p.addresses, &httpAck{done: make(chan struct{})}
		go func() {
			for {
				var isRetryable bool
				if isRetryable, pending.err = p.post(ctx, address, body); !isRetryable || !task.System.Sleep(ctx, httpRetryDelay) {
					break
				}
				address = chooseAddress(p.client)
			}
			pending.completedAt = time.Now()
			close(pending.done)
			p.addresses <- address
		}()
		return pending
	}, nil
}

func (p *httpProducer) post(ctx context.Context, address string, body []byte) (isRetryable bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, httpTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.dialer.URL(address)+"/v1/write", bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	request.Header.Set("Content-Type", "application/json")
	return sendRequest(p.dialer, request, new(bytes.Buffer))
}

// sendRequest appends the body of the response to reply.
func sendRequest(dialer *transport.Dialer, request *http.Request, reply *bytes.Buffer) (isRetryable bool, err error) {
	response, err := dialer.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	if _, err := reply.ReadFrom(response.Body); err != nil {
		return true, err
	}
	if response.StatusCode == http.StatusOK {
		return false, nil
	}
	isRetryable = response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
	return isRetryable, fmt.Errorf("%s %s: %s: %s", request.Method, request.URL, response.Status, reply)
}
