package protocol

import (
	"errors"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func makeVote(commit uint64, tail ...uint64) *pb.SealResponse {
	reply := &pb.SealResponse{Commit: commit}
	for _, sequence := range tail {
		reply.Tail = append(reply.Tail, &pb.Record{Sequence: sequence})
	}
	return reply
}

func TestDecideSeal(t *testing.T) {
	type replies = []*pb.SealResponse
	restarted, replaced := &pb.SealResponse{Abstains: true, Commit: 4}, &pb.SealResponse{Abstains: true, LostDisk: true}
	for name, test := range map[string]struct {
		replies   replies
		end       uint64
		tailCount int
		err       error
	}{
		"a majority decides without the rest":          {replies: replies{makeVote(2, 3), nil, makeVote(1)}, end: 3, tailCount: 1},
		"a gap below a commit index does not count":    {replies: replies{makeVote(0, 1), makeVote(5, 6), nil}, end: 6, tailCount: 1},
		"the union ends at its first gap":              {replies: replies{makeVote(0, 1, 5), makeVote(0, 2, 3), nil}, end: 3, tailCount: 3},
		"a record on a majority is not copied":         {replies: replies{makeVote(0, 1), makeVote(0, 1, 2), nil}, end: 2, tailCount: 1},
		"two copies of five are too few":               {replies: replies{makeVote(0, 1), makeVote(0, 1), makeVote(0), nil, nil}, end: 1, tailCount: 1},
		"all replicas decide though they abstain":      {replies: replies{restarted, restarted, replaced}, end: 4},
		"three voters of five decide":                  {replies: replies{makeVote(1), makeVote(1), restarted, nil, makeVote(1)}, end: 4},
		"three voters and an abstention of six decide": {replies: replies{makeVote(4), makeVote(4, 5), restarted, nil, makeVote(1), nil}, end: 5, tailCount: 1},
		"three new disks of six lose nothing":          {replies: replies{makeVote(1), makeVote(1), makeVote(1), replaced, replaced, replaced}, end: 1},
		"three replies of six are no quorum":           {replies: replies{makeVote(1), makeVote(1), makeVote(1), nil, nil, nil}, err: ErrNoSealQuorum},
		"two voters of six are too few":                {replies: replies{makeVote(1), makeVote(1), restarted, restarted, restarted, nil}, err: ErrNoSealQuorum},
		"one reply is no quorum":                       {replies: replies{makeVote(1), nil, nil}, err: ErrNoSealQuorum},
		"an abstention is no vote":                     {replies: replies{makeVote(1), restarted, nil}, err: ErrNoSealQuorum},
		"two voters and two abstentions of five":       {replies: replies{makeVote(1), makeVote(1), restarted, restarted, nil}, err: ErrNoSealQuorum},
		"a majority of new disks needs the operator":   {replies: replies{replaced, replaced, makeVote(1)}, err: ErrPossibleLoss},
	} {
		if seal, err := DecideSeal(0, test.replies); !errors.Is(err, test.err) || seal.End != test.end || len(seal.Tail) != test.tailCount {
			t.Errorf("%s: seal=%v err=%v, expected End=%d with %d tail records and err=%v", name, seal, err, test.end, test.tailCount, test.err)
		}
	}
}

func TestTailMustBeStoredOnAMajority(t *testing.T) {
	if err := CheckTailStored([]*pb.StoreTailResponse{{}, nil, nil}); !errors.Is(err, ErrNoSealQuorum) {
		t.Errorf("one of three returned %v, expected %v", err, ErrNoSealQuorum)
	}
	if err := CheckTailStored([]*pb.StoreTailResponse{{}, nil, {}}); err != nil {
		t.Errorf("two of three returned %v", err)
	}
}

func TestSliceCursorReadsFromTheFlushedPositionToTheEndWithoutAGap(t *testing.T) {
	cursor := NewSliceCursor(&cluster.Range{Flushed: cluster.Position{Epoch: 1, Sequence: 3}, Pending: []cluster.Slice{{Journal: 7, Epoch: 1, End: 9}}})
	if request := cursor.MakeRequest(); request.Span.First != 4 || request.Span.Last != 9 || request.Epoch != 1 {
		t.Fatalf("request=%v, expected the records [4, 9] of epoch 1", request)
	}
	for _, refused := range []*pb.Span{nil, {First: 3, Last: 5}, {First: 5, Last: 9}, {First: 4, Last: 3}, {First: 4, Last: 10}} {
		if err := cursor.Advance(&pb.ReadSliceResponse{Span: refused}); !series.HasCode(err, series.CodeDataLoss) {
			t.Errorf("span %v returned %v, expected code %s", refused, err, series.CodeDataLoss)
		}
	}
	for _, accepted := range []*pb.Span{{First: 4, Last: 6}, {First: 7, Last: 9}} {
		if err := cursor.Advance(&pb.ReadSliceResponse{Span: accepted}); err != nil || cursor.IsDone() != (accepted.Last == 9) {
			t.Errorf("span %v returned %v and IsDone=%t", accepted, err, cursor.IsDone())
		}
	}
}
