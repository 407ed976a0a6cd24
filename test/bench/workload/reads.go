package workload

import (
	"fmt"
	"slices"
)

// ChannelsPerDevice is the number of streams of each device of a History.
const ChannelsPerDevice = 20

// Reads is a set of stored histories, and queries about all streams of one. Each query runs alone after a restart of
// the nodes, again at once, and then repeatedly beside the load.
type Reads struct {
	Histories []History   `json:"histories"`
	Queries   []FleetRead `json:"queries"`
	// Rounds is the number of times that each query runs cold.
	Rounds int `json:"rounds"`
	// Cores, if positive, is the number of cores that the servers, the clients and the peer share while the queries run alone.
	Cores int `json:"cores"`
}

// History is Span of 120 Hz data that is written before the load, with a flush after each FlushSpan.
type History struct {
	Name      string   `json:"name"`
	Streams   int      `json:"streams"`
	Span      Duration `json:"span"`
	FlushSpan Duration `json:"flush_span"`
	// SagPeriod is the time between two sags, each of which one device in 25 sees.
	SagPeriod Duration `json:"sag_period"`
	// Keyed gives each substation of 10 devices a placement key.
	Keyed bool `json:"keyed"`
	// Noiseless values take almost no disk space.
	Noiseless bool `json:"noiseless"`
}

// FleetReadKind is the question of a FleetRead.
type FleetReadKind string

// The kinds of FleetRead.
const (
	ReadRaw          FleetReadKind = "raw"
	ReadSags         FleetReadKind = "sags"
	ReadLatest       FleetReadKind = "latest"
	ReadCompleteness FleetReadKind = "completeness"
	ReadWindows      FleetReadKind = "windows"
	// ReadResampled has a row of one stream for each Width. ReadScan passes the table points to Dask. Both need Python.
	ReadResampled FleetReadKind = "resampled"
	ReadScan      FleetReadKind = "scan"
)

// FleetRead covers Span from Offset in a History. Streams, if positive, limits it to the first streams.
type FleetRead struct {
	Name    string        `json:"name"`
	History string        `json:"history"`
	Kind    FleetReadKind `json:"kind"`
	Offset  Duration      `json:"offset"`
	Span    Duration      `json:"span"`
	Width   Duration      `json:"width"`
	Streams int           `json:"streams"`
	// Python replaces the Go client by the Python package.
	Python bool `json:"python"`
}

// FindHistory returns nil for an unknown name.
func (r *Reads) FindHistory(name string) *History {
	if index := slices.IndexFunc(r.Histories, func(history History) bool { return history.Name == name }); index >= 0 {
		return &r.Histories[index]
	}
	return nil
}

func (r *Reads) validate() error {
	if r == nil {
		return nil
	}
	for _, history := range r.Histories {
		if history.Streams <= 0 || min(history.Span, history.FlushSpan, history.SagPeriod) <= 0 {
			return fmt.Errorf("history %q: streams, span, flush_span and sag_period must be positive", history.Name)
		}
	}
	for _, query := range r.Queries {
		kinds := []FleetReadKind{ReadRaw, ReadSags, ReadLatest, ReadCompleteness, ReadWindows}
		if query.Python {
			kinds = []FleetReadKind{ReadRaw, ReadLatest, ReadResampled, ReadScan}
		}
		switch history := r.FindHistory(query.History); {
		case history == nil || !slices.Contains(kinds, query.Kind):
			return fmt.Errorf("read %q: history=%q kind=%q, expected a listed history and one of %q", query.Name, query.History, query.Kind, kinds)
		case query.Offset < 0 || query.Span < 0 || query.Offset+query.Span > history.Span:
			return fmt.Errorf("read %q: offset=%s and span=%s exceed the history of %s", query.Name, query.Offset, query.Span, history.Span)
		case (query.Kind == ReadWindows || query.Kind == ReadResampled) && query.Width <= 0:
			return fmt.Errorf("read %q: width=%s, expected a positive duration", query.Name, query.Width)
		}
	}
	return nil
}

// scaleStreams returns a copy of r, which may be nil.
func (r *Reads) scaleStreams(scale func(count, minimum int) int) *Reads {
	if r == nil {
		return nil
	}
	scaled := *r
	scaled.Histories = slices.Clone(r.Histories)
	for index, history := range r.Histories {
		scaled.Histories[index].Streams = scale(history.Streams, 1)
	}
	return &scaled
}
