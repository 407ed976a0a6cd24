package collector

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// captureBatchBytes is the size of the frames of one batch.
const captureBatchBytes = 1 << 20

// maxCaptureHeldBytes limits the frames that wait for a configuration beyond maxHoldDuration.
const maxCaptureHeldBytes = 64 << 20

// CaptureOptions selects and names the device of a capture.
type CaptureOptions struct {
	// Prefix is the name of the device, which importer.Store adds to the runs. If it is empty,
	// their names start with "pmu-" and the IDCODE.
	Prefix string
	// IDCode may be 0 if the capture has only one device.
	IDCode uint16
}

// CaptureReader is the importer.Source of recorded frames. It yields the streams and points that a Collector
// would store if it received them.
type CaptureReader struct {
	options        CaptureOptions
	input          *captureInput
	channels       *channelRegistry
	resolveStreams func(source string) (string, *c37118.Config, []series.Stream, error)

	receiver     *receiver // Nil until the first frame of the device.
	sender       string    // The address of the device in a packet capture.
	otherIDCodes map[uint16]bool
	copies       copyFilter
	pendingBytes int
	err          error // io.EOF after the last frame.

	runs       []importer.Run
	runIndexes map[string]int // The index in runs of each stream name.
	times      []int64
	values     []float64
}

// NewCaptureReader returns the reader of a packet capture, or of the bytes that a device sent.
// It looks up the names of stations in catalog, within ctx.
func NewCaptureReader(ctx context.Context, input *bufio.Reader, catalog Catalog, options CaptureOptions) (*CaptureReader, error) {
	registry := &stationRegistry{catalog: catalog, logger: slog.New(slog.DiscardHandler), owners: map[string]string{}}
	options.Prefix = strings.TrimSuffix(options.Prefix, "/")
	r := &CaptureReader{options: options, otherIDCodes: map[uint16]bool{}, runIndexes: map[string]int{}}
	r.channels = newChannelRegistry(catalog, nil, registry.logger)
	r.channels.isImport = true
	r.resolveStreams = func(source string) (string, *c37118.Config, []series.Stream, error) {
		return resolveStreams(ctx, source, registry, r.channels)
	}
	var err error
	r.input, err = newCaptureInput(input, r.receiveFrame)
	return r, err
}

// receiveFrame reports whether frame belongs to the selected device.
func (r *CaptureReader) receiveFrame(flow *captureFlow, frame c37118.Frame) bool {
	isConfig := frame.Type == c37118.TypeConfig2 || frame.Type == c37118.TypeConfig3
	if !isConfig && frame.Type != c37118.TypeData || !r.selectDevice(flow.sender, frame.IDCode) {
		return false
	}
	if isConfig && r.receiver.config == nil { // The first configuration decides which type names the channels.
		r.receiver.device.ConfigFrame = map[c37118.FrameType]int{c37118.TypeConfig2: 2, c37118.TypeConfig3: 3}[frame.Type]
	}
	if r.copies.isCopy(flow, frame) && (!isConfig || r.receiver.config != nil) {
		return true
	}
	now := r.receiver.lastDataAt // The timestamp of a configuration frame can come from another clock.
	if !isConfig {
		now = time.Unix(int64(frame.Seconds), 0)
	}
	if flow.isUDP {
		r.receiver.matcher.reorderWindow = udpReorderWindow
	}
	r.pendingBytes += len(frame.Body)
	r.receiver.receiveFrame(frame, now)
	return true
}

// selectDevice reports whether a device is the selected one. If the selection is ambiguous, it sets r.err.
func (r *CaptureReader) selectDevice(sender string, idCode uint16) bool {
	switch {
	case r.options.IDCode != 0 && idCode != r.options.IDCode:
		r.otherIDCodes[idCode] = true
		return false
	case r.receiver == nil:
		device := Device{Name: cmp.Or(r.options.Prefix, fmt.Sprint("pmu-", idCode)), IDCode: idCode}
		r.receiver, r.sender = newReceiver(device, slog.New(slog.DiscardHandler), &deviceCounters{}), sender
		r.receiver.checksGaps, r.receiver.matcher.isRecording = true, true
	case idCode != r.receiver.device.IDCode:
		r.err = fmt.Errorf("the capture has devices with the IDCODEs %d and %d; import each with --id-code and its own --prefix",
			r.receiver.device.IDCode, idCode)
	case sender != r.sender:
		r.err = fmt.Errorf("the hosts %s and %s both send the IDCODE %d; save the packets of each in a separate file",
			r.sender, sender, idCode)
	}
	return r.err == nil
}

// Read implements importer.Source.
func (r *CaptureReader) Read() (importer.Batch, error) {
	if r.err != nil {
		return importer.Batch{}, r.err
	}
	for r.pendingBytes = 0; r.err == nil && r.pendingBytes < captureBatchBytes; {
		err := r.input.readFrames()
		r.err = cmp.Or(r.err, err)
	}
	isFinal := errors.Is(r.err, io.EOF)
	if isFinal {
		r.err = cmp.Or(r.checkDevice(), r.err)
	}
	if r.err != nil && !errors.Is(r.err, io.EOF) {
		return importer.Batch{}, r.err
	}
	now := r.receiver.lastDataAt
	heldBytes, heldSince := r.receiver.getHeldUsage(now)
	if isFinal || r.receiver.config != nil && r.receiver.matcher.needsConfig() && heldBytes > maxCaptureHeldBytes && now.Sub(heldSince).Abs() > maxHoldDuration {
		r.receiver.matcher.finishRecording()
	}
	r.receiver.takeUndecodedFrames() // The file keeps them.
	return r.decodeBatches(r.receiver.takeBatches(now, isFinal))
}

// checkDevice returns the reason why no frame of a whole capture can be decoded, or nil.
func (r *CaptureReader) checkDevice() error {
	switch {
	case r.receiver == nil && len(r.otherIDCodes) > 0:
		return fmt.Errorf("--id-code %d: the capture has only the IDCODEs %d", r.options.IDCode, slices.Sorted(maps.Keys(r.otherIDCodes)))
	case r.receiver == nil:
		return r.explainFailure("the capture has no complete C37.118 data frame")
	case r.receiver.config == nil:
		return r.explainFailure("the capture has no usable CFG-2 or CFG-3 frame, which decoding needs; start it before the client connects")
	default:
		return nil
	}
}

// explainFailure returns an error with a line for each message, because those name the possible causes.
func (r *CaptureReader) explainFailure(failure string) error {
	messages := r.ListMessages()
	return errors.New(strings.Join(slices.Concat([]string{failure}, messages.Warnings, messages.Notes), "\n"))
}

func (r *CaptureReader) decodeBatches(batches []batch) (result importer.Batch, err error) {
	for index := range r.runs {
		points := &r.runs[index].Points
		points.Times, points.Values = points.Times[:0], points.Values[:0]
	}
	for _, next := range batches {
		if err := r.appendPoints(next); err != nil {
			return result, err
		}
		result.RowCount += int64(next.frameCount)
	}
	result.Runs = r.runs
	return result, nil
}

func (r *CaptureReader) appendPoints(frames batch) error {
	_, config, streams, err := r.resolveStreams(frames.source)
	if err != nil {
		return err
	}
	r.times, r.values = frames.decodeFrames(config, r.times[:0], r.values[:0])
	for column, stream := range streams {
		if _, exists := r.runIndexes[stream.Name]; !exists {
			r.runIndexes[stream.Name] = len(r.runs)
			r.runs = append(r.runs, importer.Run{Name: strings.TrimPrefix(stream.Name, r.options.Prefix+"/"), Tags: stream.Tags, IsRecorded: true})
		}
		points := &r.runs[r.runIndexes[stream.Name]].Points
		points.Times = append(points.Times, r.times...)
		for index := column; index < len(r.values); index += len(streams) {
			points.Values = append(points.Values, r.values[index])
		}
	}
	return nil
}

// ListMessages implements importer.Source.
func (r *CaptureReader) ListMessages() importer.Messages {
	messages := r.input.listMessages()
	if r.receiver != nil {
		messages.Warnings = append(r.receiver.counters.listProblems(), messages.Warnings...)
	}
	if names := r.channels.alternateNames; len(names) > 0 {
		messages.AddWarning("%s (count: %d, first: %s)", separateStreamsMessage, len(names), names[0])
	}
	return messages
}
