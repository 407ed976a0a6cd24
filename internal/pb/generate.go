// Package pb contains the code generated from proto/, and conversions between
// its messages and the types of package series.
package pb

//go:generate go -C ../.. run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
