package store

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

const (
	// targetResponseBytes is the size at which a streamed response is sent.
	targetResponseBytes = 1 << 20
	// A response is in memory responseCopyCount times while it is sent, because the RPC layer encodes it.
	responseCopyCount = 2
	// responseStallTimeout is the longest time that a reader waits for a response.
	// A sender sees no progress within one, so a shorter timeout would end transfers that a reader still accepts.
	responseStallTimeout = 8 * time.Second
)

// responseMemoryConfig bounds the responses of all readers, however many of them have stopped receiving.
var responseMemoryConfig = budget.Config{
	Purpose: "slice responses", LimitBytes: 256 << 20, SmallBytes: 256 << 10,
	StallTimeout: responseStallTimeout, QueueTimeout: 10 * responseStallTimeout,
}

// sliceSender collects consecutive blocks in one response.
type sliceSender struct {
	send         func(*pb.ReadSliceResponse) error
	memory       *budget.Lease
	acceptsParts bool
	response     *pb.ReadSliceResponse // Nil if everything is sent.
	blockBytes   int
	// totalBytes is the size of all blocks and parts so far.
	totalBytes int64
}

// reserveBlock waits until a block of blockBytes may be in memory.
func (s *sliceSender) reserveBlock(ctx context.Context, blockBytes int64) error {
	if s.acceptsParts {
		blockBytes = min(blockBytes, segment.MaxPartBytes)
	}
	if s.memory.TryGrow(responseCopyCount * blockBytes) {
		return nil
	}
	// Readers that waited with a part of their memory could each block the others.
	if err := s.flush(); err != nil {
		return err
	}
	return s.memory.Grow(ctx, responseCopyCount*blockBytes)
}

// add adds the block of the records in read. It is nil if they lack the range.
func (s *sliceSender) add(block []byte, marks string, read span.Span) {
	if s.response == nil {
		s.response = &pb.ReadSliceResponse{Span: read.ToMessage()}
	}
	s.response.Span.Last = read.Last
	if block != nil {
		s.response.Blocks = append(s.response.Blocks, block)
		s.response.BlockEnds = append(s.response.BlockEnds, read.Last)
		s.response.Marks = append(s.response.Marks, marks...)
		s.blockBytes += len(block)
		s.totalBytes += int64(len(block))
	}
}

// flush sends the collected blocks, and releases their memory.
func (s *sliceSender) flush() error {
	defer s.memory.ShrinkTo(0)
	return s.sendCollected()
}

func (s *sliceSender) sendCollected() error {
	if s.response == nil {
		return nil
	}
	response := s.response
	s.response, s.blockBytes = nil, 0
	return s.sendResponse(response)
}

func (s *sliceSender) sendResponse(response *pb.ReadSliceResponse) error {
	s.memory.BeginTransfer()
	sendError := s.send(response)
	if err := errors.Join(sendError, s.memory.EndTransfer()); err != nil {
		return series.AsError(err)
	}
	return nil
}

// makePartWriter returns a function that sends a part of the next block, or nil if the reader accepts no parts.
func (s *sliceSender) makePartWriter(blockBytes int64) func([]byte) error {
	if !s.acceptsParts {
		return nil
	}
	return func(part []byte) error {
		if err := s.sendCollected(); err != nil {
			return err
		}
		s.totalBytes += int64(len(part))
		return s.sendResponse(&pb.ReadSliceResponse{BlockPart: part, BlockBytes: blockBytes})
	}
}
