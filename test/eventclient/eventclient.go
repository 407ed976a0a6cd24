// Package eventclient reads a subscription through the HTTP API, as a program without the Go client does.
package eventclient

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

// Request describes a subscription.
type Request struct {
	Send       func(*http.Request) (*http.Response, error)
	BaseURL    string
	Parameters url.Values
	// Cursor is empty to start now.
	Cursor string
	// The subscription fails if the server is silent for SilenceTimeout, except before the first cursor.
	SilenceTimeout time.Duration
}

// Subscription is one request for server-sent events.
type Subscription struct {
	lines          *bufio.Scanner
	body           io.Closer
	cancel         context.CancelFunc
	silence        *time.Timer
	silenceTimeout time.Duration
}

// Event is a server-sent event.
type Event struct {
	Type, ID string
	Data     []byte
}

// Open returns a subscription that ends with ctx.
func Open(ctx context.Context, r Request) (*Subscription, error) {
	ctx, cancel := context.WithCancel(ctx)
	s := &Subscription{body: http.NoBody, cancel: cancel, silenceTimeout: r.SilenceTimeout}
	s.silence = time.AfterFunc(r.SilenceTimeout, cancel)
	defer s.silence.Stop()
	if r.Cursor == "" {
		s.silence.Stop() // A new subscription waits for the owners of all ranges.
	}
	form := strings.NewReader(r.Parameters.Encode())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.BaseURL+"/v1/subscribe", form)
	if err == nil {
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Last-Event-ID", r.Cursor)
		err = s.acceptResponse(r.Send(request)) //nolint:bodyclose // Close closes the body.
	}
	if err != nil {
		s.Close()
		return nil, series.AsError(err)
	}
	return s, nil
}

func (s *Subscription) acceptResponse(response *http.Response, err error) error {
	if err != nil {
		return err
	}
	s.body, s.lines = response.Body, bufio.NewScanner(response.Body)
	s.lines.Buffer(make([]byte, bufio.MaxScanTokenSize), bufio.MaxScanTokenSize)
	if response.StatusCode == http.StatusOK {
		return nil
	}
	document, _ := io.ReadAll(response.Body) // A truncated document does not parse.
	return parseError(document)
}

func parseError(encoded []byte) error {
	var document httpreply.ErrorDocument
	if err := json.Unmarshal(encoded, &document); err != nil {
		return series.Errorf(series.CodeUnavailable, "the subscription failed with %.200q", encoded)
	}
	return &series.Error{Code: document.Code, Message: document.Message}
}

// Interrupt makes the subscription fail, as a lost connection does. Any goroutine may call it.
func (s *Subscription) Interrupt() { s.cancel() }

// Close ends the request.
func (s *Subscription) Close() {
	s.cancel()
	_ = s.body.Close()
}

// ReadEvent returns the next complete event.
func (s *Subscription) ReadEvent() (event Event, _ error) {
	s.silence.Reset(s.silenceTimeout)
	defer s.silence.Stop()
	for s.lines.Scan() {
		switch field, value, _ := bytes.Cut(s.lines.Bytes(), []byte(": ")); string(field) {
		case "event":
			event.Type = string(value)
		case "id":
			event.ID = string(value)
		case "data":
			event.Data = bytes.Clone(value)
		case "":
			return event, nil
		}
	}
	return event, series.Errorf(series.CodeUnavailable, "the event stream ended: %v", s.lines.Err())
}

// Next returns the next event as the Go client would.
func (s *Subscription) Next(context.Context) (series.ChangeBatch, error) {
	event, err := s.ReadEvent()
	if err != nil {
		return series.ChangeBatch{}, err
	}
	return event.Parse()
}

type eventData struct {
	Streams []struct {
		Name        string    `json:"name"`
		Times       []int64   `json:"times"`
		Values      []float64 `json:"values"`
		Start       int64     `json:"start"`
		End         int64     `json:"end"`
		WholeStream bool      `json:"whole_stream"`
	} `json:"streams"`
}

// Parse returns one change for each element of the event. Its stream has only a name, and its values must be finite.
func (e Event) Parse() (series.ChangeBatch, error) {
	batch := series.ChangeBatch{Cursor: e.ID}
	if e.Type == "error" {
		return batch, parseError(e.Data)
	}
	if len(e.Data) == 0 {
		return batch, nil
	}
	var data eventData
	if err := json.Unmarshal(e.Data, &data); err != nil {
		return batch, series.Errorf(series.CodeDataLoss, "parse the event %.200q: %v", e.Data, err)
	}
	batch.Changes = make([]series.Change, len(data.Streams))
	for index, element := range data.Streams {
		change := series.Change{Streams: []series.Stream{{Name: element.Name}}, Times: element.Times, Values: element.Values}
		if e.Type == "delete" {
			change.Kind, change.Interval = series.IntervalDeleted, series.Interval{Start: element.Start, End: element.End}
		}
		if element.WholeStream {
			change.Kind = series.StreamDeleted
		}
		batch.Changes[index] = change
	}
	return batch, nil
}
