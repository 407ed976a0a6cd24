package simulation

import (
	"context"
	"encoding/binary"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/test/simulation/network"
)

type streamHandler = func(*nodeService, transport.Stream)

// dialOwner opens a stream that the node at owner passes to serve.
func (p *producerClient) dialOwner(ctx context.Context, owner, forwarder string, serve streamHandler) (*network.Stream, error) {
	if forwarder == route.Direct {
		return network.DialStream(ctx, p.endpoint, owner, serve)
	}
	return network.DialStream(ctx, p.endpoint, forwarder, func(s *nodeService, source transport.Stream) {
		s.runTunnel(source, owner, serve)
	})
}

// ForwardLoop serves network.Endpoint.DialLoop.
func (s *nodeService) ForwardLoop(source transport.Stream, address string) {
	s.runTunnel(source, address, (*nodeService).ServeLoop)
}

// GetEndpoint serves network.Endpoint.ForwardToNode.
func (s *nodeService) GetEndpoint() *network.Endpoint { return s.endpoint }

// runTunnel is the model of transport.Forwarder.
func (s *nodeService) runTunnel(source transport.Stream, owner string, serve streamHandler) {
	target, err := network.DialStream(context.Background(), s.endpoint, owner, serve)
	if err != nil {
		return
	}
	s.endpoint.Process.GetScheduler().Go(func() { copyFrames(source, target) })
	copyFrames(target, source)
}

// copyFrames closes output when input ends.
func copyFrames(output, input transport.Stream) {
	defer output.Close()
	for {
		frame, err := input.ReadFrame()
		if err != nil {
			return
		}
		prefix := binary.LittleEndian.AppendUint32(nil, uint32(len(frame)))
		output.SendFrame(append(prefix, frame...))
	}
}

func (p *producerClient) runProbe(probe *route.Probe) {
	ctx, cancel := p.scheduler.WithTimeout(context.Background(), route.ProbeTimeout)
	defer cancel()
	stream, err := p.dialOwner(ctx, probe.Owner, probe.Forwarder, func(_ *nodeService, accepted transport.Stream) {
		accepted.Send(&pb.WriteResponse{})
	})
	if err == nil {
		_, err = stream.ReadFrame()
	}
	p.queue.HandleProbeResult(p.scheduler.Now(), probe, err == nil)
	p.executeActions()
}
