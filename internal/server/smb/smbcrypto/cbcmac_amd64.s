//go:build !purego

#include "textflag.h"

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), AX
	MOVD            AX, X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0
	MOVD            X0, AX
	MOVL            AX, ret+8(FP)
	RET

#define ROUND(offset) MOVUPS offset(AX), X1; AESENC X1, X0

// func chainBlocks(roundKeys []uint32, state *block, data []byte)
//
// The chain is bound by the latency of AESENC. The next block and the first round key are folded
// into the last round key, off that chain.
TEXT ·chainBlocks(SB), NOSPLIT, $0-56
	MOVQ   roundKeys_base+0(FP), AX
	MOVQ   roundKeys_len+8(FP), BX
	MOVQ   state+24(FP), DI
	MOVQ   data_base+32(FP), SI
	MOVQ   data_len+40(FP), CX
	MOVUPS (AX), X2            // First round key.
	MOVUPS -16(AX)(BX*4), X3   // Last round key.
	MOVUPS (DI), X0
	MOVUPS (SI), X1
	PXOR   X1, X0
	PXOR   X2, X0
	PXOR   X3, X2

nextBlock:
	ROUND(16)
	ROUND(32)
	ROUND(48)
	ROUND(64)
	ROUND(80)
	ROUND(96)
	ROUND(112)
	ROUND(128)
	ROUND(144)
	CMPQ BX, $44
	JEQ  lastRound
	ROUND(160)
	ROUND(176)
	ROUND(192)
	ROUND(208)

lastRound:
	ADDQ       $16, SI
	SUBQ       $16, CX
	JLE        done
	MOVUPS     (SI), X1
	PXOR       X2, X1
	AESENCLAST X1, X0
	JMP        nextBlock

done:
	AESENCLAST X3, X0
	MOVUPS     X0, (DI)
	RET
