int main(){for(;;)__asm__("nop");}
