package blobio

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
)

// The limits of Scan. It accepts wider gaps than a query, because its cost is the number of requests.
const (
	maxScanGapBytes = 128 << 10
	MaxScanRequests = 256
	maxScanBytes    = 32 << 20
)

// Scan calls parse with the index and the checked bytes of each of blobs, or
// onDamage if it is missing or corrupt, or if parse fails. The calls come in any order,
// and one at a time. It holds about maxScanBytes.
func (s *Source) Scan(ctx context.Context, blobs []*Pointer,
	parse func(index int, data []byte) error, onDamage func(index int, err error),
) error {
	return s.ScanOnCores(ctx, blobs, 1, parse, onDamage)
}

// ScanOnCores is Scan with up to coreCount calls at a time.
func (s *Source) ScanOnCores(ctx context.Context, blobs []*Pointer, coreCount int,
	parse func(index int, data []byte) error, onDamage func(index int, err error),
) error {
	cpuTokens := make(chan struct{}, coreCount)
	heldBytes := semaphore.NewWeighted(maxScanBytes)
	group, ctx := s.Executor.NewGroupWithContext(ctx)
	visitBlob := func(index int, data []byte) error {
		data, err := s.SelectIntact(ctx, blobs[index], data)
		if series.HasCode(err, series.CodeDataLoss) {
			onDamage(index, err)
		} else if err != nil {
			return err
		} else if err := parse(index, data); err != nil {
			onDamage(index, NewCorruptionError(blobs[index], err))
		}
		return nil
	}
	group.SetLimit(MaxScanRequests)
	for _, request := range planRequests(blobs, maxScanGapBytes, maxReadBytes) {
		group.Go(func() error {
			sizeBytes := min(int64(request.Length), maxScanBytes)
			if err := heldBytes.Acquire(ctx, sizeBytes); err != nil {
				return err
			}
			defer heldBytes.Release(sizeBytes)
			data, err := s.ReadRange(ctx, &request.Pointer)
			if err != nil && !series.HasCode(err, series.CodeDataLoss) {
				return err
			}
			cpuTokens <- struct{}{}
			defer func() { <-cpuTokens }()
			return admission.RunInClass(ctx, admission.Maintenance, func(context.Context) error {
				for _, index := range request.blobIndexes {
					if err != nil {
						onDamage(index, err)
					} else if err := visitBlob(index, request.SliceBlob(data, blobs[index])); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}
