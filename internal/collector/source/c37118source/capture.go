package c37118source

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/importer"
)

// captureBatchBytes is the size of the frames of one batch.
const captureBatchBytes = 1 << 20

// maxCaptureHeldBytes limits the frames that wait for a configuration beyond maxHoldDuration.
const maxCaptureHeldBytes = 64 << 20

// Capture reads recorded frames. It yields the batches that a Receiver would produce if it received them.
type Capture struct {
	deviceName string
	idCode     uint16
	input      *captureInput

	receiver     *Receiver // Nil until the first frame of the device.
	sender       string    // The address of the device in a packet capture.
	otherIDCodes map[uint16]bool
	copies       copyFilter
	pendingBytes int
	err          error // io.EOF after the last frame.
}

// OpenCapture returns the reader of a packet capture, or of the bytes that a device sent. idCode may be 0 if the capture
// has only one device. If deviceName is empty, the device is called "pmu-" and its IDCODE.
func OpenCapture(input *bufio.Reader, deviceName string, idCode uint16) (_ *Capture, err error) {
	r := &Capture{deviceName: deviceName, idCode: idCode, otherIDCodes: map[uint16]bool{}}
	r.input, err = newCaptureInput(input, r.receiveFrame)
	return r, err
}

// receiveFrame reports whether frame belongs to the selected device.
func (r *Capture) receiveFrame(flow *captureFlow, frame c37118.Frame) bool {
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
func (r *Capture) selectDevice(sender string, idCode uint16) bool {
	switch {
	case r.idCode != 0 && idCode != r.idCode:
		r.otherIDCodes[idCode] = true
		return false
	case r.receiver == nil:
		device := Device{Name: cmp.Or(r.deviceName, fmt.Sprint("pmu-", idCode)), IDCode: idCode}
		r.receiver, r.sender = newReceiver(device, slog.New(slog.DiscardHandler)), sender
		r.receiver.recordedAt, r.receiver.matcher.isRecording = time.Now(), true
	case idCode != r.receiver.device.IDCode:
		r.err = fmt.Errorf("the capture has devices with the IDCODEs %d and %d; import each with --id-code and its own --prefix",
			r.receiver.device.IDCode, idCode)
	case sender != r.sender:
		r.err = fmt.Errorf("the hosts %s and %s both send the IDCODE %d; save the packets of each in a separate file",
			r.sender, sender, idCode)
	}
	return r.err == nil
}

// ReadBatches returns the next batches, of which there can be none, or io.EOF.
func (r *Capture) ReadBatches() ([]source.Batch, error) {
	if r.err != nil {
		return nil, r.err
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
		return nil, r.err
	}
	now := r.receiver.lastDataAt
	heldBytes, heldSince := r.receiver.GetHeldUsage(now)
	if isFinal || r.receiver.config != nil && r.receiver.matcher.needsConfig() && heldBytes > maxCaptureHeldBytes && now.Sub(heldSince).Abs() > maxHoldDuration {
		r.receiver.matcher.finishRecording()
	}
	return r.receiver.TakeOutput(now, isFinal).Batches, nil // The file keeps the undecoded frames.
}

// checkDevice returns the reason why no frame of a whole capture can be decoded, or nil.
func (r *Capture) checkDevice() error {
	switch {
	case r.receiver == nil && len(r.otherIDCodes) > 0:
		return fmt.Errorf("--id-code %d: the capture has only the IDCODEs %d", r.idCode, slices.Sorted(maps.Keys(r.otherIDCodes)))
	case r.receiver == nil:
		return r.explainFailure("the capture has no complete C37.118 data frame")
	case r.receiver.config == nil:
		return r.explainFailure("the capture has no usable CFG-2 or CFG-3 frame, which decoding needs; start it before the client connects")
	default:
		return nil
	}
}

// explainFailure returns an error with a line for each message, because those name the possible causes.
func (r *Capture) explainFailure(failure string) error {
	messages := r.ListMessages()
	return errors.New(strings.Join(slices.Concat([]string{failure}, messages.Warnings, messages.Notes), "\n"))
}

// ListMessages describes the frames that were read.
func (r *Capture) ListMessages() importer.Messages {
	messages := r.input.listMessages()
	if r.receiver != nil {
		messages.Warnings = append(r.receiver.counters.ListProblems(), messages.Warnings...)
	}
	return messages
}
