package importfile

import (
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/stretchr/testify/require"
)

func encodePacket(t testing.TB, packetLayers ...gopacket.SerializableLayer) []byte {
	packet := gopacket.NewSerializeBuffer()
	require.NoError(t, gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true}, packetLayers...))
	return packet.Bytes()
}

// buildIPHeader returns the header of a packet from 192.0.2.sender.
func buildIPHeader(sender byte, protocol layers.IPProtocol) *layers.IPv4 {
	return &layers.IPv4{Version: 4, Protocol: protocol, SrcIP: net.IP{192, 0, 2, sender}, DstIP: net.IP{192, 0, 2, 200}}
}

// encodeSegment returns an IP packet with a TCP segment, which is a SYN if payload is nil.
func encodeSegment(t testing.TB, sequence uint32, payload []byte) []byte {
	return encodePacket(t, buildIPHeader(1, layers.IPProtocolTCP),
		&layers.TCP{SrcPort: 4712, DstPort: 50000, Seq: sequence, SYN: payload == nil}, gopacket.Payload(payload))
}

// encodeDatagram returns an Ethernet frame with a UDP datagram.
func encodeDatagram(t testing.TB, etherType layers.EthernetType, sender byte, payload []byte) []byte {
	address := net.HardwareAddr{2, 0, 0, 0, 0, 1}
	return encodePacket(t, &layers.Ethernet{SrcMAC: address, DstMAC: address, EthernetType: etherType},
		buildIPHeader(sender, layers.IPProtocolUDP), &layers.UDP{SrcPort: 4713, DstPort: 4713}, gopacket.Payload(payload))
}

// encodeTunnel returns the IP packet in which a switch mirrors an Ethernet frame.
func encodeTunnel(t testing.TB, frame []byte) []byte {
	return encodePacket(t, buildIPHeader(100, layers.IPProtocolGRE), &layers.GRE{SeqPresent: true, Protocol: layers.EthernetTypeERSPAN},
		&layers.ERSPANII{Version: 1}, gopacket.Payload(frame))
}

func encodeCapture(t testing.TB, linkType layers.LinkType, snapshotLength int, packets ...[]byte) string {
	var file strings.Builder
	writer := pcapgo.NewWriter(&file)
	require.NoError(t, writer.WriteFileHeader(uint32(snapshotLength), linkType))
	for _, packet := range packets {
		info := gopacket.CaptureInfo{Timestamp: time.Unix(0, noon), CaptureLength: min(len(packet), snapshotLength), Length: len(packet)}
		require.NoError(t, writer.WritePacket(info, packet[:info.CaptureLength]))
	}
	return file.String()
}

// encodeReorderedCapture returns a pcapng file of three frames, in which pairs of segments are swapped and each occurs twice.
func encodeReorderedCapture(t testing.TB) string {
	const segmentBytes = 15
	segments := slices.Collect(slices.Chunk(append(encodeConfig(7), encodeFrames(7, 0, 3)...), segmentBytes))
	var file strings.Builder
	writer, err := pcapgo.NewNgWriter(&file, layers.LinkTypeRaw)
	require.NoError(t, err)
	for position := range 2 * (len(segments) + 1) {
		index := min(position/2^1, len(segments)-1)
		packet := encodeSegment(t, uint32(index*segmentBytes), segments[index])
		info := gopacket.CaptureInfo{Timestamp: time.Unix(0, noon), CaptureLength: len(packet), Length: len(packet)}
		require.NoError(t, writer.WritePacket(info, packet))
	}
	require.NoError(t, writer.Flush())
	return file.String()
}

func TestPacketCaptureWithReorderedAndRepeatedSegmentsGivesEachFrameOnce(t *testing.T) {
	result, err := importFiles(t, Options{}, "file", encodeReorderedCapture(t))
	require.Regexp(t, `^pmu-7/PMU/frequency 0:50 20:51 40:52 pmu-7.*\n$`, describeOutcome(result, err))
}

func TestSecondConnectionBetweenTheSamePortsIsRead(t *testing.T) {
	const firstSequence = 1 << 30
	first := [][]byte{encodeSegment(t, firstSequence, nil), encodeSegment(t, firstSequence+1, append(encodeConfig(7), encodeFrames(7, 0, 2)...))}
	payload := append(encodeConfig(7), encodeFrames(7, 2, 4)...)
	for name, second := range map[string][][]byte{
		"lower sequence number": {encodeSegment(t, firstSequence-1000, nil), encodeSegment(t, firstSequence-999, payload)},
		"same sequence number":  {encodeSegment(t, firstSequence, nil), encodeSegment(t, firstSequence+1, payload)},
		"SYN is not captured":   {encodeSegment(t, 5, payload)},
	} {
		result, err := importFiles(t, Options{}, "file", encodeCapture(t, layers.LinkTypeRaw, math.MaxUint16, slices.Concat(first, second)...))
		require.Regexp(t, `^pmu-7/PMU/frequency 0:50 20:51 40:52 60:53 pmu-7.*\n$`, describeOutcome(result, err), name)
	}
}

func TestSendersInATunnelAreDistinguished(t *testing.T) {
	var packets [][]byte
	for sender := range byte(2) {
		packets = append(packets, encodeTunnel(t, encodeDatagram(t, layers.EthernetTypeIPv4, 1+sender, encodeConfig(7))))
	}
	_, err := importFiles(t, Options{}, "file", encodeCapture(t, layers.LinkTypeRaw, math.MaxUint16, packets...))
	require.ErrorContains(t, err, "the hosts 192.0.2.1 and 192.0.2.2 both send the IDCODE 7")
}

func TestCaptureWithoutDecodablePacketsNamesTheCause(t *testing.T) {
	packet, hsrPacket := encodeDatagram(t, layers.EthernetTypeIPv4, 1, encodeConfig(7)), encodeDatagram(t, 0x892F, 1, encodeConfig(7))
	for expected, file := range map[string]string{
		"the EtherType 0x892F (HSR) is not supported": encodeCapture(t, layers.LinkTypeEthernet, math.MaxUint16, hsrPacket),
		"the link type 147 is not supported":          encodeCapture(t, 147, math.MaxUint16, packet),
		"the link type 9000 is not supported":         encodeCapture(t, 9000, math.MaxUint16, packet),
		"truncated by the snapshot length":            encodeCapture(t, layers.LinkTypeEthernet, 64, packet),
	} {
		_, err := importFiles(t, Options{}, "file", file)
		require.ErrorContains(t, err, expected)
	}
}
