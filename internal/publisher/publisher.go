// Package publisher sends stored streams as IEEE C37.118 data streams, live or recorded. docs/publish.md describes it.
//
// Invariant: a station's STAT word is the stored one only if the frame has all of its values. Otherwise it marks absent data.
// When a live frame is sent depends on the clock alone, and so on no device, node or receiver.
package publisher

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// Publisher serves the outputs of one file.
type Publisher struct {
	connection *client.Client
	// replay is nil for live frames.
	replay    *Replay
	history   History
	logger    *slog.Logger
	endpoints []*endpoint
}

// New selects the streams of outputs, which are a result of LoadOutputs. replay is nil for live frames.
func New(ctx context.Context, connection *client.Client, outputs []Output, replay *Replay, history History, logger *slog.Logger) (*Publisher, error) {
	p := &Publisher{connection: connection, replay: replay, history: history, logger: logger}
	var replayed *series.Interval
	if replay != nil {
		replayed = &replay.Interval
	}
	for index := range outputs {
		served := &endpoint{output: &outputs[index]}
		groups, err := selectStations(ctx, connection, served.output, replayed)
		if err == nil {
			served.layout, err = buildLayout(served.output, groups)
		}
		outputLogger := logger.With("id_code", served.output.IDCode)
		if err == nil && replayed != nil {
			err = logPartialChannels(ctx, connection, groups, *replayed, outputLogger)
		}
		if err != nil {
			return nil, served.output.describeError(index, err)
		}
		served.layout.logWarnings(outputLogger)
		p.endpoints = append(p.endpoints, served)
	}
	return p, nil
}

// PrintLayouts prints the streams of each station, in the order of a data frame.
func (p *Publisher) PrintLayouts(writer io.Writer) {
	for _, served := range p.endpoints {
		l := served.layout
		fmt.Fprintf(writer, "output %d at %s: %d stations, %d bytes of data in a frame\n", l.idCode, served.output.Listen, len(l.stations), len(l.emptyBody))
		for _, s := range l.stations {
			fmt.Fprintf(writer, "  station %d %q: %d phasors, %d analogs, %d digital words\n",
				s.config.IDCode, s.config.Name, len(s.config.Phasors), len(s.config.Analogs), len(s.config.Digitals))
			for _, column := range s.fields {
				if column.stream.Name != "" {
					fmt.Fprintf(writer, "    %s\n", column.stream.Name)
				}
			}
		}
	}
}

// Run serves receivers until ctx ends, or until each output has been replayed. It may be called again after that.
func (p *Publisher) Run(ctx context.Context) error {
	listeners, endpoints := map[string]net.Listener{}, map[string][]*endpoint{}
	for index, served := range p.endpoints {
		address := served.output.Listen
		if endpoints[address] = append(endpoints[address], served); listeners[address] != nil {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return served.output.describeError(index, err)
		}
		defer listener.Close()
		listeners[address] = listener
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	progress := &replayProgress{finish: cancel, unfinished: map[*replaySource]bool{}}
	for _, served := range p.endpoints {
		logger := p.logger.With("id_code", served.output.IDCode)
		p.history.recordLayout(served.output.Listen, served.layout)
		if p.replay != nil {
			source := &replaySource{Replay: *p.replay, layout: served.layout, connection: p.connection, progress: progress}
			served.source, progress.unfinished[source] = source, true
		} else {
			source := newLiveSource(served.layout, served.output.wait, p.connection, logger)
			served.source = source
			group.Go(func() { source.followStreams(ctx) })
			group.Go(func() { source.produceFrames(ctx) })
		}
		logger.Info("serving an output", "listen", listeners[served.output.Listen].Addr().String(), "station_count", len(served.layout.stations))
	}
	for address, listener := range listeners {
		group.Go(func() { serveReceivers(ctx, listener, endpoints[address], p.logger) })
	}
	group.Wait()
	return nil
}
