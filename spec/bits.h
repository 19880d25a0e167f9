/* Bit masks and comparisons. */
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define SET_BIT(mask, index) mask = mask | BIT(index)
#define CLEAR_BIT(mask, index) mask = mask & ~BIT(index)
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
