package c37118source

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/pcap"
	"github.com/phasordb/phasordb/internal/importer"
)

// CaptureHeadBytes is the length of the start of a file that IsCapture needs, because it can start within a frame.
const CaptureHeadBytes = 4 * c37118.MaxFrameBytes

// IsCapture reports whether head is the start of a packet capture, or consists mostly of valid frames.
func IsCapture(head []byte) bool {
	if pcap.IsCapture(head) {
		return true
	}
	if !bytes.Contains(head, []byte{0}) { // Text can contain a correct CRC by chance.
		return false
	}
	var splitter c37118.Splitter
	discardedBytes := splitter.Push(head, func(c37118.Frame) {})
	return 2*(discardedBytes+splitter.Reset()) <= len(head)
}

// captureInput finds the frames of a capture.
type captureInput struct {
	// readFrames passes the next frames to handleFrame, or returns io.EOF.
	readFrames func() error
	// handleFrame reports whether the frame is imported.
	handleFrame func(flow *captureFlow, frame c37118.Frame) bool
	flows       map[pcap.Flow]*captureFlow
	packets     *pcap.Reader // Nil unless the input is a packet capture.
	isTruncated bool
}

// captureFlow is a byte stream that may consist of frames.
type captureFlow struct {
	sender                string // Empty unless the input is a packet capture.
	isUDP                 bool
	splitter              c37118.Splitter
	discardedBytes        int
	hasFrames, isImported bool
}

func newCaptureInput(input *bufio.Reader, handleFrame func(*captureFlow, c37118.Frame) bool) (*captureInput, error) {
	c := &captureInput{handleFrame: handleFrame, flows: map[pcap.Flow]*captureFlow{}}
	if head, _ := input.Peek(pcap.SignatureBytes); !pcap.IsCapture(head) {
		flow, buffer := &captureFlow{}, make([]byte, c37118.MaxFrameBytes)
		c.flows[pcap.Flow{}] = flow
		c.readFrames = func() error {
			size, err := input.Read(buffer)
			c.pushBytes(flow, buffer[:size])
			return err
		}
		return c, nil
	}
	var err error
	c.packets, err = pcap.NewReader(input, c.receivePayload)
	c.readFrames = func() error {
		err := c.packets.ReadPacket()
		if c.isTruncated = errors.Is(err, io.ErrUnexpectedEOF); c.isTruncated { // The capturing program was interrupted.
			return io.EOF
		}
		return err
	}
	return c, err
}

// receivePayload ignores the flows of other protocols, in which the search for frames is slow and finds false ones.
func (c *captureInput) receivePayload(key pcap.Flow, payload []byte) {
	flow := c.flows[key]
	if flow == nil {
		if !c37118.HasSyncWord(payload) {
			return
		}
		flow = &captureFlow{sender: key.FormatSender(), isUDP: !key.IsTCP()}
		c.flows[key] = flow
	}
	if c.pushBytes(flow, payload); !flow.hasFrames && flow.discardedBytes > 0 {
		delete(c.flows, key)
	}
}

func (c *captureInput) pushBytes(flow *captureFlow, data []byte) {
	flow.discardedBytes += flow.splitter.Push(data, func(frame c37118.Frame) {
		flow.hasFrames = true
		flow.isImported = c.handleFrame(flow, frame) || flow.isImported
	})
}

// countDiscardedBytes ends the imported flows, and counts their bytes that belong to no valid frame.
func (c *captureInput) countDiscardedBytes() (byteCount int) {
	for _, flow := range c.flows {
		if flow.discardedBytes += flow.splitter.Reset(); flow.isImported {
			byteCount += flow.discardedBytes
		}
	}
	return byteCount
}

// listMessages describes the parts of the input that yielded no frame.
func (c *captureInput) listMessages() (messages importer.Messages) {
	if byteCount := c.countDiscardedBytes(); byteCount > 0 {
		messages.AddWarning("%d %s", byteCount, source.CorruptBytes.GetDescription())
	}
	if c.isTruncated {
		messages.AddWarning("the file is truncated within its last packet")
	}
	if c.packets == nil {
		return messages
	}
	if packetCount := c.packets.CountTruncatedPackets(); packetCount > 0 {
		messages.AddWarning("%d packets are truncated by the snapshot length; capture whole packets, as with tcpdump -s 0", packetCount)
	}
	messages.Notes = c.packets.ListUnsupportedPackets()
	return messages
}
