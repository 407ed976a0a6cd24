package audit

import (
	"context"
	"log/slog"
	"strconv"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

var mutationActions = map[pb.Mutation_Kind]series.AuditAction{
	pb.Mutation_KIND_DELETE_INTERVAL: series.AuditDeletePoints,
	pb.Mutation_KIND_DELETE_STREAM:   series.AuditDeleteStream,
	pb.Mutation_KIND_UPDATE_TAGS:     series.AuditUpdateTags,
}

// WriteAuthorizer implements ingest.Authorizer for the write stream of one caller.
type WriteAuthorizer struct {
	Log    *Log
	Caller security.Caller
}

// CheckPermission refuses a kind of mutation for which the caller lacks the scope on one of streams.
func (a *WriteAuthorizer) CheckPermission(kind pb.Mutation_Kind, streams []*pb.Stream) (err error) {
	var prefixes security.Prefixes
	checkStream := security.Prefixes.CheckWrite
	switch {
	case kind == pb.Mutation_KIND_UPDATE_TAGS:
		prefixes, err = a.Caller.FindReadablePrefixes(security.ScopeWrite)
	case kind.HasPoints() || kind == pb.Mutation_KIND_DESCRIBE:
		prefixes, err = a.Caller.FindPrefixes(security.ScopeWrite)
	default:
		prefixes, err = a.Caller.FindPrefixes(security.ScopeDelete)
		checkStream = security.Prefixes.CheckChange // A deletion stores no tag.
	}
	for index := 0; index < len(streams) && len(prefixes) > 0 && err == nil; index++ {
		err = checkStream(prefixes, streams[index].ToSeries())
	}
	if err != nil {
		a.Log.RecordRefusal(a.Caller, "mutation "+kind.String(), err)
	}
	return err
}

// CheckTagUpdate is security.Prefixes.CheckTagUpdate for the caller.
func (a *WriteAuthorizer) CheckTagUpdate(stored, updated series.Stream) error {
	prefixes, err := a.Caller.FindReadablePrefixes(security.ScopeWrite)
	if err == nil {
		err = prefixes.CheckTagUpdate(stored, updated)
	}
	if err != nil {
		a.Log.RecordRefusal(a.Caller, "mutation "+pb.Mutation_KIND_UPDATE_TAGS.String(), err)
	}
	return err
}

// CheckRequestMarks refuses a token, because a forged mark would make an owner skip the writes of another client. Only gateways send marks.
func (a *WriteAuthorizer) CheckRequestMarks() error {
	if !a.Caller.HasToken() {
		return nil
	}
	err := series.Errorf(series.CodeForbidden, "only a server may send the mark of an HTTP request")
	a.Log.RecordRefusal(a.Caller, "mutation with a request mark", err)
	return err
}

// RecordMutation queues an entry for each of streams.
func (a *WriteAuthorizer) RecordMutation(ctx context.Context, mutation *pb.Mutation, streams []*pb.Stream) error {
	if err := a.Log.checkProgress(); err != nil {
		return err
	}
	subjects := make([]details, len(streams))
	for index, stream := range streams {
		subjects[index] = describeMutation(mutation, stream.ToSeries())
	}
	return a.Log.addEntries(ctx, newEntry(a.Caller, mutationActions[mutation.Kind]), subjects...)
}

// WaitUntilRecorded waits for the queued entries. It fails if the object store fails or is slow.
func (a *WriteAuthorizer) WaitUntilRecorded(ctx context.Context) error {
	return a.Log.waitUntilStored(ctx)
}

func describeStream(stream series.Stream) details {
	subject := details{"stream_id": stream.ID.String()}
	if stream.Name != "" {
		subject["stream"] = limitText(stream.Name)
	}
	return subject
}

func describeDeletion(stream series.Stream, deletionID uint64) details {
	subject := describeStream(stream)
	if deletionID != 0 {
		subject["deletion"] = series.DeletionID(deletionID).String()
	}
	return subject
}

func describeMutation(mutation *pb.Mutation, stream series.Stream) details {
	if mutation.Kind == pb.Mutation_KIND_UPDATE_TAGS {
		subject := describeStream(stream)
		for key, value := range stream.Tags {
			subject["tag:"+limitText(key)] = limitText(value)
		}
		return subject
	}
	subject := describeDeletion(stream, mutation.DeletionId)
	if mutation.Kind == pb.Mutation_KIND_DELETE_INTERVAL {
		interval := mutation.Interval.ToSeries()
		subject["start"] = strconv.FormatInt(interval.Start, 10)
		subject["end"] = strconv.FormatInt(interval.End, 10)
	}
	return subject
}

// LogValue identifies the producer in a log.
func (a *WriteAuthorizer) LogValue() slog.Value { return slog.StringValue(a.Caller.Address) }
