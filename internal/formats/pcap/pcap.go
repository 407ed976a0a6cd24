// Package pcap extracts the TCP streams and the UDP datagrams of a packet capture, in the pcap or the pcapng format.
package pcap

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/ip4defrag"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/gopacket/gopacket/tcpassembly"
)

const (
	// SignatureBytes is the length of the start of a file that IsCapture needs.
	SignatureBytes    = 12
	pcapngMagicNumber = "\n\r\r\n"
	// A TCP segment or an IP fragment waits for its predecessors for reorderTimeout of captured time.
	reorderTimeout = 10 * time.Second
	// maxListedEncapsulations bounds the result of ListUnsupportedPackets.
	maxListedEncapsulations = 5
)

// The magic numbers of pcap, for times in microseconds and in nanoseconds, in both byte orders.
var pcapMagicNumbers = []string{"\xa1\xb2\xc3\xd4", "\xd4\xc3\xb2\xa1", "\xa1\xb2\x3c\x4d", "\x4d\x3c\xb2\xa1"}

// IsCapture reports whether head is the start of a packet capture.
func IsCapture(head []byte) bool {
	if len(head) < SignatureBytes {
		return false
	}
	magicNumber, byteOrder := string(head[:4]), string(head[8:SignatureBytes])
	return slices.Contains(pcapMagicNumbers, magicNumber) ||
		magicNumber == pcapngMagicNumber && (byteOrder == "\x1a\x2b\x3c\x4d" || byteOrder == "\x4d\x3c\x2b\x1a")
}

// Flow is one direction of the traffic between two ports, within one connection.
type Flow struct {
	hosts, ports     gopacket.Flow
	connectionNumber uint64 // 0 for UDP.
}

// FormatSender returns the IP address of the sender.
func (f Flow) FormatSender() string { return f.hosts.Src().String() }

// IsTCP reports whether the flow is a TCP stream, and not UDP datagrams.
func (f Flow) IsTCP() bool { return f.connectionNumber != 0 }

// Handler receives the next part of a flow. The payload is valid only during the call.
type Handler func(flow Flow, payload []byte)

// Reader passes the payloads of a capture to a Handler: in order and without retransmissions for each TCP flow.
type Reader struct {
	packets     gopacket.ZeroCopyPacketDataSource
	linkType    layers.LinkType
	handle      Handler
	fragments   *ip4defrag.IPv4Defragmenter
	connections *connectionTable
	lastFlushAt time.Time

	truncatedCount    int
	unsupportedCounts map[string]int // By the name of the encapsulation.
}

// NewReader reads the header of input.
func NewReader(input *bufio.Reader, handle Handler) (*Reader, error) {
	r := &Reader{
		handle: handle, fragments: ip4defrag.NewIPv4Defragmenter(),
		connections: newConnectionTable(handle), unsupportedCounts: map[string]int{},
	}
	magicNumber, err := input.Peek(len(pcapngMagicNumber))
	if bytes.Equal(magicNumber, []byte(pcapngMagicNumber)) {
		r.packets, err = pcapgo.NewNgReader(input, pcapgo.NgReaderOptions{WantMixedLinkType: true})
	} else if err == nil {
		var packets *pcapgo.Reader
		if packets, err = pcapgo.NewReader(input); err == nil {
			r.packets, r.linkType = packets, packets.LinkType()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the header of the packet capture: %w", err)
	}
	return r, nil
}

// ReadPacket processes one packet. After the last one it returns io.EOF, or io.ErrUnexpectedEOF if the file is truncated.
func (r *Reader) ReadPacket() error {
	data, info, err := r.packets.ZeroCopyReadPacketData()
	if err != nil {
		r.connections.assembler.FlushAll()
		return err
	}
	if len(info.AncillaryData) > 0 { // Each interface of a pcapng file has its own link type.
		r.linkType, _ = info.AncillaryData[0].(layers.LinkType)
	}
	if info.Timestamp.Sub(r.lastFlushAt).Abs() > time.Second {
		r.lastFlushAt = info.Timestamp
		r.connections.assembler.FlushWithOptions(tcpassembly.FlushOptions{T: info.Timestamp.Add(-reorderTimeout)})
		r.fragments.DiscardOlderThan(info.Timestamp.Add(-reorderTimeout))
	}
	if info.CaptureLength < info.Length {
		r.truncatedCount++
	}
	packet := r.decodeHeaders(data, info.Timestamp)
	if packet.unsupported != "" {
		r.unsupportedCounts[packet.unsupported]++
	}
	switch transport := packet.transport.(type) {
	case *layers.TCP:
		r.connections.addSegment(Flow{hosts: packet.hosts, ports: transport.TransportFlow()}, transport, info.Timestamp)
	case *layers.UDP:
		r.handle(Flow{hosts: packet.hosts, ports: transport.TransportFlow()}, transport.Payload)
	}
	return nil
}

// CountTruncatedPackets returns the number of packets so far that exceeded the snapshot length.
func (r *Reader) CountTruncatedPackets() int { return r.truncatedCount }

// ListUnsupportedPackets describes the most frequent encapsulations that could not be decoded so far.
func (r *Reader) ListUnsupportedPackets() (descriptions []string) {
	names := slices.SortedFunc(maps.Keys(r.unsupportedCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.unsupportedCounts[b], r.unsupportedCounts[a]), cmp.Compare(a, b))
	})
	for _, name := range names[:min(len(names), maxListedEncapsulations)] {
		descriptions = append(descriptions, fmt.Sprintf("%d packets were ignored, because %s is not supported", r.unsupportedCounts[name], name))
	}
	return descriptions
}
